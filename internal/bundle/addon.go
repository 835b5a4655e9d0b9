package bundle

import (
	"debug/elf"
	"encoding/binary"
	"slices"
	"strings"
)

// File offsets, which are also the addresses, of the parts of the addon. The
// first page is executable and the second is writable.
const (
	addonHashOffset       = 0x180
	addonSymbolOffset     = 0x200
	addonStringOffset     = 0x2a0
	addonRelocationOffset = 0x300
	addonCodeOffset       = 0x400
	addonDynamicOffset    = 0x1000
	addonImportOffset     = 0x1100
	addonBytes            = 0x1120
)

// addonCode is x86-64 code that begins at addonCodeOffset.
type addonCode []byte

func (c *addonCode) emit(instruction ...byte) { *c = append(*c, instruction...) }

// emitRelative adds an instruction that ends in a 32-bit displacement to target.
func (c *addonCode) emitRelative(target int, opcode ...byte) {
	c.emit(opcode...)
	*c = binary.LittleEndian.AppendUint32(*c, uint32(target-(c.getAddress()+4)))
}

func (c *addonCode) emitCall(imported string) {
	c.emitRelative(addonImportOffset+8*slices.Index(addonImports, imported), 0xff, 0x15)
}

func (c *addonCode) getAddress() int { return addonCodeOffset + len(*c) }

const addonExport = "napi_register_module_v1"

var addonImports = []string{"napi_create_function", "RAND_poll", "malloc", "sbrk"}

// assembleReseed calls OpenSSL's RAND_poll, and traps if that fails. JavaScript has no other way to reseed
// OpenSSL, and without it every copy would generate the same keys and TLS randoms.
func assembleReseed(c *addonCode) {
	c.emit(0x6a, 0x00) // push 0
	c.emitCall("RAND_poll")
	c.emit(0x85, 0xc0) // test eax, eax
	c.emit(0x75, 0x02) // jnz over the trap
	c.emit(0x0f, 0x0b) // ud2
	c.emit(0x58)       // pop rax
	c.emit(0xc3)       // ret
}

// assembleHeapFill allocates all free chunks of glibc's main heap, the largest first, and leaks them. A copy
// then allocates consecutive memory, where each scattered chunk would cost it a page. For each size it stops at
// the first result that is not in the 4 GiB below the former program break, as that of another allocator is not.
func assembleHeapFill(c *addonCode) {
	c.emit(0x53, 0x55, 0x6a, 0x00)       // push rbx; push rbp; push 0
	c.emit(0xbb, 0x00, 0x80, 0x00, 0x00) // mov ebx, 32768
	nextSize := c.getAddress()
	c.emit(0x31, 0xff) // xor edi, edi
	c.emitCall("sbrk")
	c.emit(0x48, 0x89, 0xc5) // mov rbp, rax
	nextChunk := c.getAddress()
	c.emit(0x8d, 0x7b, 0x18) // lea edi, [rbx+24]
	c.emitCall("malloc")
	c.emit(0x48, 0x85, 0xc0)              // test rax, rax
	c.emit(0x74, 0x10)                    // jz over the next four instructions
	c.emit(0x48, 0x29, 0xe8)              // sub rax, rbp
	c.emit(0x48, 0xc1, 0xf8, 0x20)        // sar rax, 32
	c.emit(0x48, 0xff, 0xc0)              // inc rax
	c.emitRelative(nextChunk, 0x0f, 0x84) // jz nextChunk
	c.emit(0x89, 0xd8)                    // mov eax, ebx
	c.emit(0xc1, 0xeb, 0x02)              // shr ebx, 2
	c.emit(0x85, 0xc0)                    // test eax, eax
	c.emitRelative(nextSize, 0x0f, 0x85)  // jnz nextSize
	c.emit(0x58, 0x5d, 0x5b, 0xc3)        // pop rax; pop rbp; pop rbx; ret
}

// buildAddon returns a Node-API addon whose export is the function that assembleCallback adds, which must
// return 0. The file is assembled here so that neither the build nor a deploy needs a C compiler.
func buildAddon(assembleCallback func(*addonCode)) []byte {
	addonStrings := "\x00" + addonExport + "\x00" + strings.Join(addonImports, "\x00") + "\x00"
	image := make([]byte, addonBytes)
	put := func(offset int, value any) {
		_, _ = binary.Encode(image[offset:], binary.LittleEndian, value) // fixed sizes that fit
	}
	newSymbol := func(name string, section elf.SectionIndex, address uint64) elf.Sym64 {
		nameOffset := uint32(strings.Index(addonStrings, name))
		return elf.Sym64{Name: nameOffset, Info: elf.ST_INFO(elf.STB_GLOBAL, elf.STT_FUNC), Shndx: uint16(section), Value: address}
	}
	symbols := []elf.Sym64{{}, newSymbol(addonExport, 1, addonCodeOffset)}
	var relocations []elf.Rela64
	for index, name := range addonImports {
		relocations = append(relocations, elf.Rela64{Off: uint64(addonImportOffset + 8*index), Info: elf.R_INFO(uint32(len(symbols)), uint32(elf.R_X86_64_GLOB_DAT))})
		symbols = append(symbols, newSymbol(name, elf.SHN_UNDEF, 0))
	}
	segments := []elf.Prog64{
		newSegment(elf.PT_LOAD, elf.PF_R|elf.PF_X, 0, addonDynamicOffset),
		newSegment(elf.PT_LOAD, elf.PF_R|elf.PF_W, addonDynamicOffset, addonBytes),
		newSegment(elf.PT_DYNAMIC, elf.PF_R|elf.PF_W, addonDynamicOffset, addonImportOffset),
		newSegment(elf.PT_GNU_STACK, elf.PF_R|elf.PF_W, 0, 0),
	}

	headerBytes := binary.Size(elf.Header64{})
	put(0, elf.Header64{
		Ident: [elf.EI_NIDENT]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:  uint16(elf.ET_DYN), Machine: uint16(elf.EM_X86_64), Version: uint32(elf.EV_CURRENT),
		Ehsize: uint16(headerBytes), Phoff: uint64(headerBytes),
		Phentsize: uint16(binary.Size(segments[0])), Phnum: uint16(len(segments)),
	})
	put(headerBytes, segments)
	put(addonHashOffset, []uint32{1, uint32(len(symbols)), 1}) // one bucket, which holds symbol 1
	put(addonSymbolOffset, symbols)
	put(addonStringOffset, []byte(addonStrings))
	put(addonRelocationOffset, relocations)
	put(addonCodeOffset, []byte(assembleAddonCode(assembleCallback)))
	put(addonDynamicOffset, []elf.Dyn64{
		{Tag: int64(elf.DT_HASH), Val: addonHashOffset},
		{Tag: int64(elf.DT_SYMTAB), Val: addonSymbolOffset},
		{Tag: int64(elf.DT_SYMENT), Val: elf.Sym64Size},
		{Tag: int64(elf.DT_STRTAB), Val: addonStringOffset},
		{Tag: int64(elf.DT_STRSZ), Val: uint64(len(addonStrings))},
		{Tag: int64(elf.DT_RELA), Val: addonRelocationOffset}, //nolint:misspell // an ELF tag
		{Tag: int64(elf.DT_RELASZ), Val: uint64(binary.Size(relocations))},
		{Tag: int64(elf.DT_RELAENT), Val: uint64(binary.Size(relocations[0]))},
	})
	return image
}

func newSegment(kind elf.ProgType, flags elf.ProgFlag, start, end uint64) elf.Prog64 {
	return elf.Prog64{Type: uint32(kind), Flags: uint32(flags), Off: start, Vaddr: start, Filesz: end - start, Memsz: end - start, Align: 0x1000}
}

// assembleAddonCode begins with napi_register_module_v1(env, exports), which returns the function that
// napi_create_function(env, NULL, 0, callback, NULL, &function) creates.
func assembleAddonCode(assembleCallback func(*addonCode)) (c addonCode) {
	const callbackOffset = addonCodeOffset + 0x40
	c.emit(0x6a, 0x00)                               // push 0
	c.emit(0x31, 0xf6)                               // xor esi, esi
	c.emit(0x31, 0xd2)                               // xor edx, edx
	c.emitRelative(callbackOffset, 0x48, 0x8d, 0x0d) // lea rcx, callback
	c.emit(0x45, 0x31, 0xc0)                         // xor r8d, r8d
	c.emit(0x49, 0x89, 0xe1)                         // mov r9, rsp
	c.emitCall("napi_create_function")
	c.emit(0x58) // pop rax
	c.emit(0xc3) // ret
	c.emit(make([]byte, callbackOffset-c.getAddress())...)
	assembleCallback(&c)
	return c
}
