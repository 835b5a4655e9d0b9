package entropy

import (
	"io"
	"path"
	"regexp"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// OpenSSL compares the process ID before each draw, to reseed after a fork. That renews its generators in a copy, and it
// shows each draw to the tracker.

var (
	// harmlessOpenSSLCaller matches the libraries that draw only for one connection.
	harmlessOpenSSLCaller = regexp.MustCompile(`^lib(ssl|pq|ldap|sasl2)[-.]`)
	// bindingFile matches Python's ssl and cryptography, whose random bytes and keys a bootstrap reports.
	bindingFile = regexp.MustCompile(`/(_ssl\.[^/]*so|cryptography/hazmat/bindings/[^/]+)$`)
	openSSLFile = regexp.MustCompile(`^libcrypto[-.]`)
)

func isObservedByBootstrap(mapping *procfs.ProcMap) bool {
	return interpreterFile.MatchString(mapping.Pathname) || bindingFile.MatchString(mapping.Pathname)
}

func (o *libcObserver) hasSeededOpenSSL() bool { return len(o.openSSLCode) > 0 }

func (o *libcObserver) recordProcessIDRead(memory io.ReaderAt, registers unix.PtraceRegs) {
	returnAddress := readWord(memory, registers.Rsp) // getpid has no stack frame
	library := findCode(o.openSSLCode, returnAddress)
	if library == nil {
		return
	}
	caller := library
	// The caller of a library that only contains OpenSSL says nothing about the draw.
	if openSSLFile.MatchString(path.Base(library.Pathname)) {
		if o.recordUnwinding() {
			return
		}
		frames, isComplete := o.unwinder.listFrames(memory, registers, func(mapping *procfs.ProcMap) bool {
			return isLibc(mapping) || mapping.Inode == library.Inode
		})
		if isComplete {
			caller = frames[len(frames)-1].mapping
		}
	}
	if fileName := path.Base(caller.Pathname); !harmlessOpenSSLCaller.MatchString(fileName) {
		o.addSite(nativeSite{location: formatNativeLocation("OpenSSL's generator", fileName), isInterpreter: isObservedByBootstrap(caller)})
	}
}
