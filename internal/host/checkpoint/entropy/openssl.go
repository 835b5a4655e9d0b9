package entropy

import (
	"io"
	"path"
	"regexp"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// OpenSSL compares the process ID before each draw, to reseed after a fork. That renews its generators in a copy, and it
// shows each draw to the tracker.

var (
	// harmlessOpenSSLCaller matches the libraries that draw only for one connection.
	harmlessOpenSSLCaller = regexp.MustCompile(`^lib(ssl|pq|ldap|sasl2)[-.]`)
	openSSLFile           = regexp.MustCompile(`^libcrypto[-.]`)
	// openSSLGeneratorFunction is on the stack of each draw and each seeding. It reads the clock to reseed by age.
	openSSLGeneratorFunction = regexp.MustCompile(`^(EVP_)?RAND_`)
)

func (o *libcObserver) hasSeededOpenSSL() bool { return len(o.openSSLCode) > 0 }

// listOpenSSLFrames returns the frames in the C library, in library and in Node.js, and then their caller's if isComplete.
func (o *libcObserver) listOpenSSLFrames(memory io.ReaderAt, registers unix.PtraceRegs, library *procfs.ProcMap) (frames []nativeFrame, isComplete bool) {
	return o.unwinder.listFrames(memory, registers, func(mapping *procfs.ProcMap) bool {
		return isLibc(mapping) || mapping.Inode == library.Inode || nodeFile.MatchString(mapping.Pathname)
	})
}

func (o *libcObserver) recordProcessIDRead(memory io.ReaderAt, registers unix.PtraceRegs) {
	returnAddress := readWord(memory, registers.Rsp) // getpid has no stack frame
	library := findCode(o.openSSLCode, returnAddress)
	if library == nil {
		return
	}
	isInInterpreter := interpreterFile.MatchString(library.Pathname)
	if o.marks.isInClassifiedCall(registers) || isInInterpreter && !o.marks.hasBegun {
		o.addSite(nativeSite{location: describeOpenSSLDraw(library), isClassified: true})
		return
	}
	// An interpreter also reads the process ID for other purposes, which only the names of its functions tell apart.
	if isInInterpreter && len(o.listKnownFunctions(library)) == 0 || o.recordUnwinding() {
		return
	}
	frames, isComplete := o.listOpenSSLFrames(memory, registers, library)
	if o.hasFunction(frames, harmlessOpenSSLFunction) || isInInterpreter && !o.hasFunction(frames, openSSLGeneratorFunction) {
		return
	}
	caller := library
	// The caller of a library that only contains OpenSSL says nothing about the draw.
	if isComplete && openSSLFile.MatchString(path.Base(library.Pathname)) {
		caller = frames[len(frames)-1].mapping
	}
	if harmlessOpenSSLCaller.MatchString(path.Base(caller.Pathname)) { // possibly through a callback in Node.js
		return
	} else if index := slices.IndexFunc(frames, func(frame nativeFrame) bool { return nodeFile.MatchString(frame.mapping.Pathname) }); index >= 0 {
		caller = frames[index].mapping
	}
	isStartup := interpreterFile.MatchString(caller.Pathname) && !o.marks.hasBegun
	o.addSite(nativeSite{location: describeOpenSSLDraw(caller), isClassified: isStartup})
}

func describeOpenSSLDraw(caller *procfs.ProcMap) string {
	return formatNativeLocation("OpenSSL's generator", path.Base(caller.Pathname))
}

// isSeedingOpenSSL recognizes the seeds of an OpenSSL that is linked into the interpreter, which draws at returnAddress.
func (o *libcObserver) isSeedingOpenSSL(memory io.ReaderAt, registers unix.PtraceRegs, returnAddress uint64) bool {
	interpreter := findCode(o.openSSLCode, returnAddress)
	if interpreter == nil || o.recordUnwinding() {
		return false
	}
	frames, _ := o.listOpenSSLFrames(memory, registers, interpreter)
	return o.hasFunction(frames, openSSLGeneratorFunction)
}
