// Package cpufeature describes the x86-64 instruction set extensions that
// differ between hosts.
//
// Programs choose their code paths from CPUID once, at start, so a snapshot
// needs every feature that its process was shown. A deploy therefore shows the
// process only a chosen Set, through MaskCPUID, and the version then runs on
// any host from which nothing is Missing.
package cpufeature

import (
	"strings"
	"sync"
)

// Set has one bit for each feature. Its values are stored and sent between nodes.
type Set uint64

// SnapshotFormat2 is a feature of the host's software, not of its CPU. Stored versions require it, so every host has it.
const SnapshotFormat2 Set = 1 << 63

// Detect returns the features that this machine's CPU has and its kernel enables, and SnapshotFormat2.
func Detect() Set { return detect() }

var detect = sync.OnceValue(func() Set { return decode(CPUID, readEnabledState) | SnapshotFormat2 })

// CPUID executes the instruction and returns EAX, EBX, ECX and EDX.
func CPUID(leaf, subleaf uint32) [4]uint32

// readEnabledState returns the low half of XCR0.
func readEnabledState() uint32

func decode(cpuid func(leaf, subleaf uint32) [4]uint32, readState func() uint32) Set {
	read := func(r register) uint32 {
		if r.leaf > cpuid(r.leaf&extendedLeaves, 0)[eax] {
			return 0
		}
		return cpuid(r.leaf, r.subleaf)[r.index]
	}
	var enabledState uint32
	if read(leaf1ECX)&(1<<osxsaveBit) != 0 {
		enabledState = readState()
	}
	var set Set
	for index, f := range features {
		if read(f.register)&(1<<f.bit) != 0 && enabledState&f.state == f.state {
			set |= 1 << index
		}
	}
	return set
}

// Missing returns the features of required that s lacks.
func (s Set) Missing(required Set) Set { return required &^ s }

// Names returns the features' names, spelled as in /proc/cpuinfo.
func (s Set) Names() []string {
	var names []string
	for index, f := range features {
		if s&(1<<index) != 0 {
			names = append(names, f.name)
		}
	}
	if s&SnapshotFormat2 != 0 {
		names = append(names, "snapshot_format_2")
	}
	return names
}

// String returns the names, separated by commas.
func (s Set) String() string { return strings.Join(s.Names(), ",") }

// Lookup returns the set that holds only the named feature.
func Lookup(name string) (Set, bool) {
	for index, f := range features {
		if f.name == name {
			return 1 << index, true
		}
	}
	return 0, false
}

// MaskCPUID returns what a process limited to s should see as the result (EAX,
// EBX, ECX, EDX) of CPUID. Extensions that a Set cannot express are always hidden.
func (s Set) MaskCPUID(leaf, subleaf uint32, result [4]uint32) [4]uint32 {
	if leaf != structuredLeaf && leaf != stateLeaf {
		subleaf = 0 // the other masked leaves ignore ECX
	}
	for r, visible := range alwaysVisible {
		if r.leaf != leaf || r.subleaf != subleaf {
			continue
		}
		for index, f := range features {
			if f.register == r && s&(1<<index) != 0 {
				visible |= 1 << f.bit
			}
		}
		result[r.index] &= visible
	}
	// With XSAVEC, glibc sizes its XSAVE buffers for the components of this CPU alone, and overflows
	// them on a CPU that has more.
	if leaf == stateLeaf && subleaf == 1 {
		result[eax] &^= 1 << xsavecBit
	}
	// A process sizes its XSAVE buffers from this value, and the restoring
	// host may save more state than this one.
	if leaf == stateLeaf && subleaf == 0 && result[ebx] != 0 {
		result[ebx] = max(result[ebx], avx512StateBytes)
	}
	return result
}
