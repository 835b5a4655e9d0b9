package entropy

import (
	"bytes"
	"cmp"
	"debug/buildinfo"
	"debug/elf"
	"debug/gosym"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
)

const (
	maxFrameCount    = 64
	maxConstantBytes = 1 << 30
	// Indexes of the words of runtime.moduledata.
	moduleTableWord = 0
	moduleTextWord  = 22
)

// GoProgram is a Go executable in a running process. A stripped one has its function table too.
type GoProgram struct {
	Version string
	// Data has the writable segments.
	Data       []Span
	table      *gosym.Table // empty if it cannot be read
	mainModule string
	loadBias   uint64
	// constants covers the segments' contents in the file, which include the method tables.
	constants Span
	// initialData is the section of the variables without pointers, as in the file.
	initialData        *bytes.Reader
	initialDataAddress uint64
}

// openGoProgram returns nil unless the executable is a Go program. entryPoint is its address in the process.
func openGoProgram(executablePath string, entryPoint uint64) (opened *GoProgram) {
	defer func() { _ = recover() }() // debug/gosym and debug/elf may panic on a damaged file
	info, err := buildinfo.ReadFile(executablePath)
	if err != nil {
		return nil
	}
	opened = &GoProgram{Version: info.GoVersion, table: &gosym.Table{}, mainModule: info.Main.Path, initialData: &bytes.Reader{}}
	executable, err := elf.Open(executablePath)
	if err != nil {
		return opened
	}
	defer executable.Close()
	opened.loadBias = entryPoint - executable.Entry
	for _, segment := range executable.Progs {
		if segment.Type == elf.PT_LOAD { // these are in ascending order
			opened.constants.Address = cmp.Or(opened.constants.Address, segment.Vaddr+opened.loadBias)
			opened.constants.Length = min(segment.Vaddr+opened.loadBias+segment.Filesz-opened.constants.Address, maxConstantBytes)
		}
		if segment.Type == elf.PT_LOAD && segment.Flags&elf.PF_W != 0 {
			opened.Data = append(opened.Data, Span{(segment.Vaddr + opened.loadBias) &^ 7, segment.Memsz &^ 7})
		}
	}
	for _, section := range executable.Sections {
		if section.Name == ".noptrdata" && section.Size <= maxTableBytes {
			content, _ := section.Data() // a missing value is no evidence
			opened.initialData, opened.initialDataAddress = bytes.NewReader(content), section.Addr
		}
		if strings.HasSuffix(section.Name, ".gopclntab") && section.Size <= maxTableBytes {
			lines, linesErr := section.Data()
			table, tableErr := gosym.NewTable(nil, gosym.NewLineTable(lines, findTextStart(executable, section.Addr)))
			if errors.Join(linesErr, tableErr) == nil {
				opened.table = table
			}
		}
	}
	return opened
}

// findTextStart reads runtime.text from runtime.moduledata. With cgo, C code precedes it in the section.
func findTextStart(executable *elf.File, tableAddress uint64) uint64 {
	text := executable.Section(".text")
	for _, name := range []string{".go.module", ".noptrdata"} {
		section := executable.Section(name)
		if section == nil || section.Size > maxTableBytes {
			continue
		}
		words := make([]uint64, section.Size/8)
		_ = binary.Read(section.Open(), binary.LittleEndian, words) // zeros match nothing
		for ; len(words) > moduleTextWord; words = words[1:] {
			if words[moduleTableWord] == tableAddress && words[moduleTextWord]-text.Addr < text.Size {
				return words[moduleTextWord]
			}
		}
	}
	return text.Addr
}

// FindFunction returns the code of the first of the named functions that the program links, or an empty span.
func (p *GoProgram) FindFunction(names ...string) Span {
	for _, name := range names {
		if function := p.table.LookupFunc(name); function != nil {
			return Span{function.Entry + p.loadBias, function.End - function.Entry}
		}
	}
	return Span{}
}

// ListClosures returns the code of the closures that are directly inside the named function.
func (p *GoProgram) ListClosures(name string) (closures []Span) {
	for _, function := range p.table.Funcs {
		if number, isInside := strings.CutPrefix(function.Name, name+".func"); isInside && !strings.Contains(number, ".") {
			closures = append(closures, p.FindFunction(function.Name))
		}
	}
	return closures
}

type frame struct {
	function      *gosym.Func
	returnAddress uint64
}

// readStack follows the frame pointers from a function's first instruction. It returns the frames
// outside the standard library, innermost first, and the names of the functions up to the first of those.
func (p *GoProgram) readStack(memory io.ReaderAt, stackPointer, framePointer uint64) (frames []frame, callers []string) {
	returnAddress := readWord(memory, stackPointer)
	for range maxFrameCount {
		function := p.table.PCToFunc(returnAddress - p.loadBias - 1)
		if function == nil {
			break
		}
		if len(frames) == 0 {
			callers = append(callers, function.Name)
		}
		if !p.isStandardLibrary(function) {
			frames = append(frames, frame{function, returnAddress})
		}
		returnAddress, framePointer = readWord(memory, framePointer+8), readWord(memory, framePointer)
	}
	return frames, callers
}

func (p *GoProgram) isStandardLibrary(function *gosym.Func) bool {
	name := function.PackageName()
	firstElement, _, _ := strings.Cut(name, "/")
	return name != "main" && !strings.Contains(firstElement, ".") && !strings.HasPrefix(name+"/", p.mainModule+"/")
}

func (p *GoProgram) describeCallSite(innermost, outermost frame) string {
	description := p.describeFrame(innermost)
	if outermost != innermost {
		description += " from " + p.describeFrame(outermost)
	}
	return strings.ToValidUTF8(description, "?")
}

// describeFrame gives no line for a call that was inlined from another package, whose file would mislead.
func (p *GoProgram) describeFrame(call frame) string {
	file, line, _ := p.table.PCToLine(call.returnAddress - p.loadBias - 1)
	if ownFile, _, _ := p.table.PCToLine(call.function.Entry); path.Dir(ownFile) != path.Dir(file) {
		return call.function.Name
	}
	return fmt.Sprintf("%s (%s:%d)", call.function.Name, path.Base(file), line)
}
