package bundle

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

var errForeignProgram = errors.New("not a Linux x86-64 ELF file")

// program is what the kernel and the dynamic linker read of an ELF file.
type program struct {
	header      elf.Header64
	loadedBytes int64    // the file's length up to the end of its last segment
	interpreter string   // the dynamic linker, if it is an executable
	needed      []string // names of shared libraries
	searchPath  []string // DT_RPATH and DT_RUNPATH, with $ORIGIN unexpanded
}

func getELFMachine(prefix []byte) elf.Machine {
	var header elf.Header32 // Machine has the same offset in both classes
	_, _ = binary.Decode(prefix, binary.LittleEndian, &header)
	return elf.Machine(header.Machine)
}

// readProgram returns errForeignProgram if file cannot run on a host.
func readProgram(file entry) (*program, error) {
	content, err := file.open()
	if err != nil {
		return nil, err
	}
	defer content.Close()
	reader, ok := content.(io.ReaderAt)
	if !ok {
		whole, err := io.ReadAll(content)
		if err != nil {
			return nil, err
		}
		reader = bytes.NewReader(whole)
	}
	parsed, err := elf.NewFile(reader)
	if err != nil || parsed.Class != elf.ELFCLASS64 || parsed.Machine != elf.EM_X86_64 {
		return nil, errForeignProgram
	}

	p := &program{}
	if err := binary.Read(io.NewSectionReader(reader, 0, file.size), binary.LittleEndian, &p.header); err != nil {
		return nil, fmt.Errorf("read ELF header: %w", err)
	}
	p.loadedBytes = int64(p.header.Phoff) + int64(p.header.Phnum)*int64(p.header.Phentsize)
	for _, segment := range parsed.Progs {
		p.loadedBytes = max(p.loadedBytes, int64(segment.Off+segment.Filesz))
		if segment.Type == elf.PT_INTERP {
			interpreter, _ := io.ReadAll(io.LimitReader(segment.Open(), maxPathBytes))
			p.interpreter, _, _ = strings.Cut(string(interpreter), "\x00")
		}
	}
	// A file with a malformed dynamic section fails when it is loaded.
	p.needed, _ = parsed.DynString(elf.DT_NEEDED)
	rpath, _ := parsed.DynString(elf.DT_RPATH)
	runpath, _ := parsed.DynString(elf.DT_RUNPATH)
	for _, list := range slices.Concat(rpath, runpath) {
		p.searchPath = append(p.searchPath, strings.Split(list, ":")...)
	}
	return p, nil
}

// strip returns file without its sections (symbols and debug information),
// which follow the segments and are never loaded.
func (p *program) strip(file entry) entry {
	header := p.header
	header.Shoff, header.Shnum, header.Shstrndx = 0, 0, 0
	prefix, _ := binary.Append(nil, binary.LittleEndian, header) // fixed size
	file.isExecutable = true
	return file.withPrefix(prefix, min(p.loadedBytes, file.size))
}
