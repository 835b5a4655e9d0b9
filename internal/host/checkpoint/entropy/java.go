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
	// A nativeReader holds the buffer of a NativePRNG, and a sha1Generator that it mixes with the device's bytes.
	nativeGenerator, nativeReader = "sun/security/provider/NativePRNG", nativeGenerator + "$RandomIO"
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
	callers := o.vm.listCallers(registers.Rbp)
	// A seeder reads the device once, and every later draw of its algorithm follows from that read.
	isOfSeeder := slices.ContainsFunc(javaGenerators, func(g javaGenerator) bool { return slices.Contains(callers, g.seederClass) })
	for _, className := range callers {
		if !isOfSeeder && harmlessJavaClass.MatchString(className) && o.expireJavaBuffer() {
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
	if o.vm.classes[nativeReader] == 0 {
		o.vm.listClasses()
	}
	instances := o.vm.listNativeReaders()
	for _, instance := range instances {
		for address := instance + arrayDataOffset; address < instance+min(o.vm.getInstanceBytes(nativeReader), maxObjectBytes); address += 8 {
			if isClockReading(int64(readWord(o.vm.memory, address)), time.Now().Add(-time.Hour)) {
				_, _ = tracee.Memory(o.pid).WriteAt(make([]byte, 8), int64(address)) // it was just read
			}
		}
	}
	return len(instances) > 0 && slices.Equal(instances, o.vm.listNativeReaders())
}

func (vm *hotSpot) listNativeReaders() (readers []uint64) {
	for _, variant := range []string{"", "$Blocking", "$NonBlocking"} {
		if vm.classes[nativeGenerator+variant] != 0 {
			readers = append(readers, vm.listStaticReferences(nativeGenerator+variant, nativeReader)...)
		}
	}
	return readers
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
	var mixers []uint64
	for _, reader := range vm.listNativeReaders() {
		mixers = append(mixers, vm.listReferences(reader, vm.getInstanceBytes(nativeReader), sha1Generator)...)
	}
	for _, generator := range javaGenerators { // a key's derivation says nothing about the seeds of Random, so it has its own verdict
		findings.compareSeeds(process.Reference, generator.classifyInstances(vm, mappings, mixers, findings))
	}
	return findJavaRandoms(process, vm, mappings, findings)
}

const unknownLayout = "a generator in a heap without compressed references, or with compact object headers"

// classifyInstances returns each SHA1PRNG apart from mixers, because setSeed can give it a constant state. It renews the other instances.
//
// The references of an unreachable instance may point at other objects. So one is written only if it has both arrays, and is among
// mixers, which are reachable, or the deployer has accepted a barrier: that of the algorithm's seeder, or of the instance's variable seed.
func (g javaGenerator) classifyInstances(vm *hotSpot, mappings []*procfs.ProcMap, mixers []uint64, findings *Findings) (seeded []seededGenerator) {
	location, hasSeeder, hasState := "SecureRandom "+g.algorithm, vm.classes[g.seederClass] != 0, false
	for className, lengths := range g.stateLengths {
		for _, object := range vm.findInstances(mappings, className) {
			arrays := slices.DeleteFunc(vm.listByteArrays(object, className), func(array Span) bool { return !slices.Contains(lengths, array.Length) })
			isMixer := slices.Contains(mixers, object)
			var state []Span
			if len(arrays) >= 2 && (className == sha1Generator || hasSeeder) {
				state, hasState = arrays, true
			}
			if className != sha1Generator || isMixer {
				findings.Renewed = append(findings.Renewed, state...)
			} else if len(arrays) > 0 {
				fingerprint := computeFingerprint(readBytes(vm.memory, arrays[0].Address, sha1StateBytes))
				seeded = append(seeded, seededGenerator{location: location, fingerprint: fingerprint, state: state, isUsed: !hasSeeder && state != nil})
			}
		}
	}
	if hasSeeder && !hasState {
		findings.addBarrier(location, unknownLayout)
	}
	return seeded
}
