package bundle

import (
	"debug/elf"
	"encoding/binary"
	"strings"
)

// File offsets, which are also the addresses, of the parts of the addon. The
// first page is executable and the second is writable.
const (
	addonHashOffset       = 0x180
	addonSymbolOffset     = 0x200
	addonStringOffset     = 0x280
	addonRelocationOffset = 0x300
	addonCodeOffset       = 0x400
	addonDynamicOffset    = 0x1000
	addonImportOffset     = 0x1100
	addonBytes            = 0x1110
)

// addonStrings is the string table: one export, then two imports.
const addonStrings = "\x00napi_register_module_v1\x00napi_create_function\x00RAND_poll\x00"

// buildReseedAddon returns a Node-API addon whose export is a function that
// calls OpenSSL's RAND_poll. JavaScript has no other way to reseed OpenSSL, and
// without it every copy would generate the same keys and TLS randoms. The file
// is assembled here so that neither the build nor a deploy needs a C compiler.
func buildReseedAddon() []byte {
	image := make([]byte, addonBytes)
	put := func(offset int, value any) {
		_, _ = binary.Encode(image[offset:], binary.LittleEndian, value) // fixed sizes that fit
	}
	newSymbol := func(name string, section elf.SectionIndex, address uint64) elf.Sym64 {
		nameOffset := uint32(strings.Index(addonStrings, name))
		return elf.Sym64{Name: nameOffset, Info: elf.ST_INFO(elf.STB_GLOBAL, elf.STT_FUNC), Shndx: uint16(section), Value: address}
	}
	symbols := []elf.Sym64{
		{},
		newSymbol("napi_register_module_v1", 1, addonCodeOffset),
		newSymbol("napi_create_function", elf.SHN_UNDEF, 0),
		newSymbol("RAND_poll", elf.SHN_UNDEF, 0),
	}
	relocations := []elf.Rela64{
		{Off: addonImportOffset, Info: elf.R_INFO(2, uint32(elf.R_X86_64_GLOB_DAT))},
		{Off: addonImportOffset + 8, Info: elf.R_INFO(3, uint32(elf.R_X86_64_GLOB_DAT))},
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
	put(addonCodeOffset, assembleAddonCode())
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

func assembleAddonCode() []byte {
	const callbackOffset = addonCodeOffset + 0x40
	var code []byte
	emit := func(instruction ...byte) { code = append(code, instruction...) }
	emitRelative := func(target int, opcode ...byte) {
		emit(opcode...)
		code = binary.LittleEndian.AppendUint32(code, uint32(target-(addonCodeOffset+len(code)+4)))
	}

	// napi_register_module_v1(env, exports) returns the function that
	// napi_create_function(env, NULL, 0, callback, NULL, &function) creates.
	emit(0x6a, 0x00)                               // push 0
	emit(0x31, 0xf6)                               // xor esi, esi
	emit(0x31, 0xd2)                               // xor edx, edx
	emitRelative(callbackOffset, 0x48, 0x8d, 0x0d) // lea rcx, callback
	emit(0x45, 0x31, 0xc0)                         // xor r8d, r8d
	emit(0x49, 0x89, 0xe1)                         // mov r9, rsp
	emitRelative(addonImportOffset, 0xff, 0x15)    // call napi_create_function
	emit(0x58)                                     // pop rax
	emit(0xc3)                                     // ret
	emit(make([]byte, callbackOffset-addonCodeOffset-len(code))...)

	// callback(env, info) returns undefined, or traps if RAND_poll fails.
	emit(0x6a, 0x00)                              // push 0
	emitRelative(addonImportOffset+8, 0xff, 0x15) // call RAND_poll
	emit(0x85, 0xc0)                              // test eax, eax
	emit(0x75, 0x02)                              // jnz over the trap
	emit(0x0f, 0x0b)                              // ud2
	emit(0x58)                                    // pop rax
	emit(0xc3)                                    // ret
	return code
}
