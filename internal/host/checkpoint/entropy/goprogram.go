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
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	maxFrameCount    = 64
	maxConstantBytes = 1 << 30
	// Indexes of the words of runtime.moduledata.
	moduleTableWord = 0
	moduleTextWord  = 22
	moduleTypesWord = 37
)

// GoProgram is a Go executable in a running process. A stripped one has its function table too.
type GoProgram struct {
	Version string
	// Data has the writable segments.
	Data []Span
	// Types has the descriptors that reflection uses. It is empty if they cannot be found.
	Types Span
	table *gosym.Table // empty if it cannot be read
	// ownModules are the main module and those built from a directory, and dependencies are the others.
	ownModules, dependencies []string
	loadBias                 uint64
	// Constants covers the segments' contents in the file, which include the method tables.
	Constants Span
	// mayCreatePCG is set if the function table names the step of a PCG, also as an inlined call. A static one leaves no trace of NewPCG.
	mayCreatePCG bool
}

// openGoProgram returns nil unless the executable is a Go program. entryPoint is its address in the process.
func openGoProgram(executablePath string, entryPoint uint64) (opened *GoProgram) {
	defer func() { _ = recover() }() // debug/gosym and debug/elf may panic on a damaged file
	info, err := buildinfo.ReadFile(executablePath)
	if err != nil {
		return nil
	}
	opened = &GoProgram{Version: info.GoVersion, table: &gosym.Table{}, ownModules: []string{"main", info.Main.Path}}
	for _, module := range info.Deps { // go build main.go records the main module here
		if module.Version == "(devel)" {
			opened.ownModules = append(opened.ownModules, module.Path)
		} else {
			opened.dependencies = append(opened.dependencies, module.Path)
		}
	}
	executable, err := elf.Open(executablePath)
	if err != nil {
		return opened
	}
	defer executable.Close()
	opened.loadBias = entryPoint - executable.Entry
	for _, segment := range executable.Progs {
		if segment.Type == elf.PT_LOAD { // these are in ascending order
			opened.Constants.Address = cmp.Or(opened.Constants.Address, segment.Vaddr+opened.loadBias)
			opened.Constants.Length = min(segment.Vaddr+opened.loadBias+segment.Filesz-opened.Constants.Address, maxConstantBytes)
		}
		if segment.Type == elf.PT_LOAD && segment.Flags&elf.PF_W != 0 {
			opened.Data = append(opened.Data, Span{(segment.Vaddr + opened.loadBias) &^ 7, segment.Memsz &^ 7})
		}
	}
	for _, section := range executable.Sections {
		if strings.HasSuffix(section.Name, ".gopclntab") && section.Size <= maxTableBytes {
			lines, linesErr := section.Data()
			opened.mayCreatePCG = bytes.Contains(lines, []byte("math/rand/v2.(*PCG).next\x00"))
			textStart, types := readModuleData(executable, section.Addr)
			opened.Types = Span{types.Address + opened.loadBias, min(types.Length, maxConstantBytes)}
			table, tableErr := gosym.NewTable(nil, gosym.NewLineTable(lines, textStart))
			if errors.Join(linesErr, tableErr) == nil {
				opened.table = table
			}
		}
	}
	return opened
}

// readModuleData reads runtime.moduledata. With cgo, C code precedes textStart in its section.
func readModuleData(executable *elf.File, tableAddress uint64) (textStart uint64, types Span) {
	text := executable.Section(".text")
	for _, name := range []string{".go.module", ".noptrdata"} {
		section := executable.Section(name)
		if section == nil || section.Size > maxTableBytes {
			continue
		}
		words := make([]uint64, section.Size/8)
		_ = binary.Read(section.Open(), binary.LittleEndian, words) // zeros match nothing
		for ; len(words) > moduleTypesWord+1; words = words[1:] {
			if words[moduleTableWord] == tableAddress && words[moduleTextWord]-text.Addr < text.Size {
				return words[moduleTextWord], Span{words[moduleTypesWord], words[moduleTypesWord+1] - words[moduleTypesWord]}
			}
		}
	}
	return text.Addr, Span{}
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

// goStack is the stack of a draw.
type goStack struct {
	// frames are those outside the standard library, innermost first.
	frames []frame
	// callers has the names of the functions below the first one of the main module.
	callers []string
	// allCallers has the names of all functions.
	allCallers []string
	// outerIndex is that of the first frame of the main module after frames[0], or 0.
	outerIndex int
}

// goSite is the innermost frame of a goStack, and its nearest caller in the main module. It is zero if there are no frames.
type goSite [2]frame

func (s goStack) getSite() goSite {
	if len(s.frames) == 0 {
		return goSite{}
	}
	return goSite{s.frames[0], s.frames[s.outerIndex]}
}

// readStack follows the frame pointers from a function's first instruction, or from a function without a frame.
func (p *GoProgram) readStack(memory io.ReaderAt, registers unix.PtraceRegs) (stack goStack) {
	returnAddress, framePointer, hasReachedMainModule := readWord(memory, registers.Rsp), registers.Rbp, false
	for range maxFrameCount {
		function := p.table.PCToFunc(returnAddress - p.loadBias - 1)
		if function == nil {
			break
		}
		stack.allCallers = append(stack.allCallers, function.Name)
		name := function.PackageName()
		isInMainModule := isInModules(name, p.ownModules)
		if hasReachedMainModule = hasReachedMainModule || isInMainModule; !hasReachedMainModule {
			stack.callers = append(stack.callers, function.Name)
		}
		if isInMainModule && stack.outerIndex == 0 {
			stack.outerIndex = len(stack.frames)
		}
		if firstElement, _, _ := strings.Cut(name, "/"); isInMainModule || strings.Contains(firstElement, ".") || isInModules(name, p.dependencies) {
			stack.frames = append(stack.frames, frame{function, returnAddress})
		}
		returnAddress, framePointer = readWord(memory, framePointer+8), readWord(memory, framePointer)
	}
	return stack
}

func isInModules(packagePath string, modules []string) bool {
	return packagePath != "" && slices.ContainsFunc(modules, func(module string) bool {
		rest, hasPrefix := strings.CutPrefix(packagePath, module)
		return hasPrefix && (rest == "" || rest[0] == '/')
	})
}

func (p *GoProgram) describeCallSite(site goSite) string {
	if site == (goSite{}) {
		return ""
	}
	description := p.describeFrame(site[0])
	if site[1] != site[0] {
		description += " from " + p.describeFrame(site[1])
	}
	return strings.ToValidUTF8(description, "?")
}

// describeFrame gives an inlined call from another file the line of the nearest instruction before it that is not inlined.
func (p *GoProgram) describeFrame(call frame) string {
	const maxInlinedBytes = 1024
	isOwnFile := p.createFileMatcher(call.function)
	end := call.returnAddress - p.loadBias
	for distance := uint64(1); distance <= min(end-call.function.Entry, maxInlinedBytes); distance++ {
		if file, line, _ := p.table.PCToLine(end - distance); isOwnFile(file) {
			return fmt.Sprintf("%s (%s:%d)", call.function.Name, path.Base(file), line)
		}
	}
	return call.function.Name
}

// createFileMatcher returns a predicate for the files that may hold the source of function.
func (p *GoProgram) createFileMatcher(function *gosym.Func) func(file string) bool {
	const generatedFile = "<autogenerated>"
	if ownFile, _, _ := p.table.PCToLine(function.Entry); ownFile != generatedFile {
		return func(file string) bool { return file == ownFile }
	}
	// The function that initializes a package's variables has lines of all its files.
	for _, other := range p.table.Funcs {
		if other.PackageName() != function.PackageName() {
			continue
		} else if otherFile, _, _ := p.table.PCToLine(other.Entry); otherFile != generatedFile {
			return func(file string) bool { return path.Dir(file) == path.Dir(otherFile) }
		}
	}
	return func(file string) bool { return file != generatedFile }
}
