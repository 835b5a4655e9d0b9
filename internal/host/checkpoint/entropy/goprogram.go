package entropy

import (
	"debug/buildinfo"
	"debug/elf"
	"debug/gosym"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
)

const (
	maxFrameCount = 64
	// Indexes of the words of runtime.moduledata.
	moduleTableWord = 0
	moduleTextWord  = 22
)

// program is a Go executable in a running process. A stripped one has its function table too.
type program struct {
	table      *gosym.Table
	mainModule string
	loadBias   uint64
}

// openProgram returns nil unless the executable is a Go program. entryPoint is its address in the process.
func openProgram(executablePath string, entryPoint uint64) (opened *program) {
	defer func() { _ = recover() }() // debug/gosym and debug/elf may panic on a damaged file
	info, err := buildinfo.ReadFile(executablePath)
	if err != nil {
		return nil
	}
	executable, err := elf.Open(executablePath)
	if err != nil {
		return nil
	}
	defer executable.Close()
	index := slices.IndexFunc(executable.Sections, func(section *elf.Section) bool { return strings.HasSuffix(section.Name, ".gopclntab") })
	if index < 0 || executable.Sections[index].Size > maxTableBytes {
		return nil
	}
	section := executable.Sections[index]
	lines, linesErr := section.Data()
	table, tableErr := gosym.NewTable(nil, gosym.NewLineTable(lines, findTextStart(executable, section.Addr)))
	if errors.Join(linesErr, tableErr) != nil {
		return nil
	}
	return &program{table: table, mainModule: info.Main.Path, loadBias: entryPoint - executable.Entry}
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

// findFunction returns the address of the first of the named functions that the program links, or 0.
func (p *program) findFunction(names ...string) uint64 {
	for _, name := range names {
		if function := p.table.LookupFunc(name); function != nil {
			return function.Entry + p.loadBias
		}
	}
	return 0
}

// FindFunction returns the code of a function. It is empty unless the process is a Go program that links it.
func (t *Tracker) FindFunction(name string) Span {
	if o, isGo := t.observer.(*goObserver); isGo {
		if function := o.program.table.LookupFunc(name); function != nil {
			return Span{function.Entry + o.program.loadBias, function.End - function.Entry}
		}
	}
	return Span{}
}

type frame struct {
	function      *gosym.Func
	returnAddress uint64
}

// readStack follows the frame pointers from a function's first instruction. It returns the frames
// outside the standard library, innermost first, and the names of the functions up to the first of those.
func (p *program) readStack(memory io.ReaderAt, stackPointer, framePointer uint64) (frames []frame, callers []string) {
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

func (p *program) isStandardLibrary(function *gosym.Func) bool {
	name := function.PackageName()
	firstElement, _, _ := strings.Cut(name, "/")
	return name != "main" && !strings.Contains(firstElement, ".") && !strings.HasPrefix(name+"/", p.mainModule+"/")
}

func (p *program) describeCallSite(innermost, outermost frame) string {
	description := p.describeFrame(innermost)
	if outermost != innermost {
		description += " from " + p.describeFrame(outermost)
	}
	return strings.ToValidUTF8(description, "?")
}

// describeFrame gives no line for a call that was inlined from another package, whose file would mislead.
func (p *program) describeFrame(call frame) string {
	file, line, _ := p.table.PCToLine(call.returnAddress - p.loadBias - 1)
	if ownFile, _, _ := p.table.PCToLine(call.function.Entry); path.Dir(ownFile) != path.Dir(file) {
		return call.function.Name
	}
	return fmt.Sprintf("%s (%s:%d)", call.function.Name, path.Base(file), line)
}
