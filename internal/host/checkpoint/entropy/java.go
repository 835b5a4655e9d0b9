package entropy

import (
	"debug/elf"
	"slices"

	"github.com/prometheus/procfs"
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

// findJavaGenerators returns the state of the JDK's generators. library is the code of libjvm.so.
func findJavaGenerators(process StoppedProcess, pid int, library *procfs.ProcMap, mappings []*procfs.ProcMap) (renewed []Span, callSites []CallSite) {
	memory, symbols := process.Memory, readSymbols(pid, library, elf.STT_OBJECT)
	var tableAddress uint64
	if index := slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == "gHotSpotVMStructs" }); index >= 0 {
		tableAddress = readWord(memory, symbols[index].Value)
	}
	vm := openHotSpot(memory, tableAddress)
	if vm.classes["java/lang/Object"] == 0 {
		return nil, []CallSite{{"java.security.SecureRandom", "possible generators in a virtual machine whose classes cannot be listed"}}
	}
	for _, generator := range javaGenerators {
		spans, problem := generator.locate(vm, mappings)
		renewed = append(renewed, spans...)
		if problem != "" {
			callSites = append(callSites, CallSite{"SecureRandom " + generator.algorithm, problem})
		}
	}
	spans, unrenewed := findJavaRandoms(process, vm, mappings)
	return append(renewed, spans...), append(callSites, unrenewed...)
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
