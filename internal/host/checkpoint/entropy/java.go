package entropy

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
)

const (
	sha1Generator  = "sun/security/provider/SecureRandom"
	sha1StateBytes = 20
)

// javaGenerator is an algorithm of SecureRandom that keeps its state in the heap.
type javaGenerator struct {
	algorithm string
	// seederClass is loaded when the first instance seeds itself.
	seederClass string
	// stateLengths has, by class, the possible lengths of the two byte arrays that hold the state.
	stateLengths map[string][]uint64
}

var javaGenerators = []javaGenerator{
	{"SHA1PRNG", sha1Generator + "$SeederHolder", map[string][]uint64{sha1Generator: {sha1StateBytes}}},
	{"DRBG", "sun/security/provider/AbstractDrbg$SeederHolder", map[string][]uint64{
		"sun/security/provider/HashDrbg": {55, 111},
		"sun/security/provider/HmacDrbg": {28, 32, 48, 64},
		"sun/security/provider/CtrDrbg":  {16, 24, 32},
	}},
}

var (
	// harmlessJavaClass matches TLS and the names of temporary files.
	harmlessJavaClass = regexp.MustCompile(`^(sun/security/ssl/|java/nio/file/TempFileHelper|java/io/File\$TempDirectory)`)
	jdkClass          = regexp.MustCompile(`^(java|javax|jdk|sun|com/sun)/`)
	// javaDrawClasses are loaded by the first call of a function that may return a random value without a system call.
	javaDrawClasses = [][2]string{{"java/util/UUID$Holder", "UUID.randomUUID"}, {mathRandomOwner, "Math.random"}}
)

// recordJavaDraw attributes a read of a random device to the innermost class outside the JDK. It returns false in another program.
func (o *libcObserver) recordJavaDraw(registers unix.PtraceRegs) bool {
	if o.vm == nil {
		if o.vm = openHotSpot(tracee.Memory(o.pid), o.pid, listMappings(o.pid)); o.vm == nil {
			return false
		}
	}
	site := nativeSite{location: "java.security.SecureRandom"}
	for _, className := range o.vm.listCallers(registers.Rbp) {
		if harmlessJavaClass.MatchString(className) && o.expireJavaBuffer() {
			return true
		} else if !jdkClass.MatchString(className) {
			className, _, _ = strings.Cut(className, "$$Lambda")
			site.location = strings.ToValidUTF8("SecureRandom in "+strings.ReplaceAll(className, "/", "."), "?")
			break
		}
	}
	o.addSite(site)
	return true
}

// expireJavaBuffer makes the next draw read the device again. NativePRNG would serve it unobserved from the rest of this read,
// for 100 ms after the time in its field lastRead. It returns false if a collection may have moved the object meanwhile.
func (o *libcObserver) expireJavaBuffer() bool {
	const owner, reader = "sun/security/provider/NativePRNG", "sun/security/provider/NativePRNG$RandomIO"
	if o.vm.classes[reader] == 0 {
		o.vm.listClasses()
	}
	instances := o.vm.listStaticReferences(owner, reader)
	for _, instance := range instances {
		for address := instance + arrayDataOffset; address < instance+min(o.vm.getInstanceBytes(reader), maxObjectBytes); address += 8 {
			if isClockReading(int64(readWord(o.vm.memory, address)), time.Now().Add(-time.Hour)) {
				_, _ = tracee.Memory(o.pid).WriteAt(make([]byte, 8), int64(address)) // it was just read
			}
		}
	}
	return len(instances) > 0 && slices.Equal(instances, o.vm.listStaticReferences(owner, reader))
}

// findJavaGenerators renews the JDK's generators that always have a variable seed, and returns the others.
func findJavaGenerators(process StoppedProcess, vm *hotSpot, mappings []*procfs.ProcMap, findings *Findings) []seededGenerator {
	if vm.listClasses(); vm.classes["java/lang/Object"] == 0 {
		findings.addBarrier("java.security.SecureRandom", "possible generators in a virtual machine whose classes cannot be listed")
		return nil
	}
	for _, entry := range javaDrawClasses {
		if className, function := entry[0], entry[1]; vm.classes[className] != 0 {
			findings.addBarrier(function, randomValue)
		}
	}
	for _, generator := range javaGenerators {
		spans, problem := generator.locate(vm, mappings)
		findings.Renewed = append(findings.Renewed, spans...)
		if problem != "" {
			findings.addBarrier("SecureRandom "+generator.algorithm, problem)
		}
	}
	return findJavaRandoms(process, vm, mappings, findings)
}

const unknownLayout = "a generator in a heap without compressed references, or with compact object headers"

// locate requires both arrays of an instance. The references of an unreachable one may point at other objects.
func (g javaGenerator) locate(vm *hotSpot, mappings []*procfs.ProcMap) (renewed []Span, problem string) {
	for className, lengths := range g.stateLengths {
		for _, object := range vm.findInstances(mappings, className) {
			arrays := slices.DeleteFunc(vm.listByteArrays(object, className), func(array Span) bool { return !slices.Contains(lengths, array.Length) })
			if len(arrays) >= 2 {
				renewed = append(renewed, arrays...)
			} else if className == sha1Generator && len(arrays) == 1 {
				// Programs derive keys from a password in this way, so the state must not change.
				problem = "a generator that setSeed has seeded and that has given no output"
			}
		}
	}
	if len(renewed) == 0 && vm.classes[g.seederClass] != 0 {
		return nil, unknownLayout
	}
	return renewed, problem
}
