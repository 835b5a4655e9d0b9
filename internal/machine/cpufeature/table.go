package cpufeature

const (
	eax = iota
	ebx
	ecx
	edx
)

const (
	structuredLeaf = 0x7
	stateLeaf      = 0xd
	extendedLeaves = 0x8000_0000

	osxsaveBit = 27
	xsavecBit  = 1

	// The XCR0 bits that the kernel must set for a feature to be usable.
	avxState    = 0x06
	avx512State = 0xe6

	avx512StateBytes = 2696
)

// register is one word of CPUID's output.
type register struct {
	leaf, subleaf uint32
	index         int
}

var (
	leaf1ECX         = register{0x1, 0, ecx}
	leaf7EBX         = register{structuredLeaf, 0, ebx}
	leaf7ECX         = register{structuredLeaf, 0, ecx}
	leaf7EDX         = register{structuredLeaf, 0, edx}
	leaf7Subleaf1EAX = register{structuredLeaf, 1, eax}
	leaf7Subleaf1EDX = register{structuredLeaf, 1, edx}
	stateEAX         = register{stateLeaf, 1, eax}
	extendedECX      = register{extendedLeaves + 1, 0, ecx}
	extendedEDX      = register{extendedLeaves + 1, 0, edx}
)

// alwaysVisible lists the masked registers, each with the bits that are hints
// or that every x86-64 CPU has. Protection keys, shadow stacks, AMX and
// transactional memory are absent from both tables, so they are never shown:
// they carry state that a checkpoint does not save.
var alwaysVisible = map[register]uint32{
	leaf1ECX:         1 << 31, // hypervisor
	leaf7EBX:         1 << 9,  // fast REP MOVSB
	leaf7ECX:         0,
	leaf7EDX:         1 << 4,      // fast short REP MOVSB
	leaf7Subleaf1EAX: 0b111 << 10, // more fast string operations
	leaf7Subleaf1EDX: 0,
	stateEAX:         0,
	extendedECX:      1 << 22,                        // cache topology leaves
	extendedEDX:      ^uint32(1<<27 | 1<<30 | 1<<31), // all but RDTSCP and 3DNow!
}

// features is indexed by the bit of a Set. Append to it; never reorder it.
var features = [...]struct {
	name     string
	register register
	bit      uint
	state    uint32
}{
	{"pni", leaf1ECX, 0, 0},
	{"pclmulqdq", leaf1ECX, 1, 0},
	{"ssse3", leaf1ECX, 9, 0},
	{"fma", leaf1ECX, 12, avxState},
	{"cx16", leaf1ECX, 13, 0},
	{"sse4_1", leaf1ECX, 19, 0},
	{"sse4_2", leaf1ECX, 20, 0},
	{"movbe", leaf1ECX, 22, 0},
	{"popcnt", leaf1ECX, 23, 0},
	{"aes", leaf1ECX, 25, 0},
	{"xsave", leaf1ECX, 26, 0},
	{"osxsave", leaf1ECX, osxsaveBit, 0},
	{"avx", leaf1ECX, 28, avxState},
	{"f16c", leaf1ECX, 29, avxState},
	{"rdrand", leaf1ECX, 30, 0},
	{"fsgsbase", leaf7EBX, 0, 0},
	{"bmi1", leaf7EBX, 3, 0},
	{"avx2", leaf7EBX, 5, avxState},
	{"bmi2", leaf7EBX, 8, 0},
	{"avx512f", leaf7EBX, 16, avx512State},
	{"avx512dq", leaf7EBX, 17, avx512State},
	{"rdseed", leaf7EBX, 18, 0},
	{"adx", leaf7EBX, 19, 0},
	{"avx512ifma", leaf7EBX, 21, avx512State},
	{"clflushopt", leaf7EBX, 23, 0},
	{"clwb", leaf7EBX, 24, 0},
	{"avx512cd", leaf7EBX, 28, avx512State},
	{"sha_ni", leaf7EBX, 29, 0},
	{"avx512bw", leaf7EBX, 30, avx512State},
	{"avx512vl", leaf7EBX, 31, avx512State},
	{"avx512vbmi", leaf7ECX, 1, avx512State},
	{"avx512_vbmi2", leaf7ECX, 6, avx512State},
	{"gfni", leaf7ECX, 8, 0},
	{"vaes", leaf7ECX, 9, avxState},
	{"vpclmulqdq", leaf7ECX, 10, avxState},
	{"avx512_vnni", leaf7ECX, 11, avx512State},
	{"avx512_bitalg", leaf7ECX, 12, avx512State},
	{"avx512_vpopcntdq", leaf7ECX, 14, avx512State},
	{"rdpid", leaf7ECX, 22, 0},
	{"avx512_fp16", leaf7EDX, 23, avx512State},
	{"avx_vnni", leaf7Subleaf1EAX, 4, avxState},
	{"avx512_bf16", leaf7Subleaf1EAX, 5, avx512State},
	{"xsaveopt", stateEAX, 0, 0},
	{"xsavec", stateEAX, xsavecBit, 0},
	{"xgetbv1", stateEAX, 2, 0},
	{"lahf_lm", extendedECX, 0, 0},
	{"abm", extendedECX, 5, 0},
	{"3dnowprefetch", extendedECX, 8, 0},
	{"rdtscp", extendedEDX, 27, 0},
}
