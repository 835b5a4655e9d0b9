package builder

import (
	"cmp"
	"encoding/binary"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sort"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/checkpoint"
)

// The weights of a version's chunks; journal/residency.md compares them with traces.
const (
	// weightUnused is for the interpreter's files that initialization did not use, and for files that
	// are outside the sandbox.
	weightUnused = 0
	// weightFunctionFile is for the function's other files, which a handler may open.
	weightFunctionFile = 1
	// weightCode is for mapped executables and libraries, and for the interpreter's other mapped files.
	weightCode = manifest.CodeWeight
	// weightDataFile is for open files, and for the function's other mapped files.
	weightDataFile = manifest.StateWeight
	// Memory gains weightPerPointerStep for each of pointerStepCount steps in the share of its words that
	// point into the process, because a lookup reads many nodes of an index for each value.
	weightMemory         = manifest.StateWeight
	weightPerPointerStep = 6
	pointerStepCount     = 8
	wordSize             = 8
)

func (p *usePrior) isFunctionFile(sandboxPath string) bool {
	return slices.ContainsFunc(p.functionDirectories, func(directory string) bool { return strings.HasPrefix(sandboxPath, directory) })
}

// usePrior estimates from a checkpoint which chunks its copies need.
type usePrior struct {
	directory string
	// functionDirectories includes the working directory, in which an image has its function. With a slash appended, "/" matches nothing.
	functionDirectories []string
	// mappings are in ascending order.
	mappings []checkpoint.Mapping
	// fileWeights is keyed by the paths inside the sandbox that the process has mapped or open.
	fileWeights map[string]uint8
}

func loadUsePrior(directory string, mode barrier.Mode) (manifest.EstimateFunc, error) {
	if mode == barrier.Exec {
		return newUsePrior(directory, &checkpoint.Process{}).estimateWeight, nil
	}
	process, err := checkpoint.Load(os.DirFS(directory))
	if err != nil {
		return nil, err
	}
	return newUsePrior(directory, process).estimateWeight, nil
}

func newUsePrior(directory string, process *checkpoint.Process) *usePrior {
	p := &usePrior{directory: filepath.Clean(directory), mappings: process.Mappings, fileWeights: map[string]uint8{}}
	p.functionDirectories = []string{bundle.TaskRoot + "/", "/opt/", "/tmp/", cmp.Or(process.WorkingDirectory, "/") + "/"}
	for _, mapping := range process.Mappings {
		if mapping.Protection&unix.PROT_EXEC != 0 || !p.isFunctionFile(mapping.Path) {
			p.fileWeights[mapping.Path] = weightCode
		} else if _, isKnown := p.fileWeights[mapping.Path]; !isKnown {
			p.fileWeights[mapping.Path] = weightDataFile
		}
	}
	for _, file := range process.Files {
		p.fileWeights[file.Path] = weightDataFile
	}
	return p
}

func (p *usePrior) estimateWeight(filePath string, data []byte) uint8 {
	relativePath := strings.TrimPrefix(filePath, p.directory+"/")
	sandboxPath, isInRoot := strings.CutPrefix(relativePath, bundle.RootDirectory+"/")
	sandboxPath = path.Join("/", sandboxPath)
	switch weight, isUsed := p.fileWeights[sandboxPath]; {
	case !isInRoot && strings.HasSuffix(relativePath, checkpoint.DataFileSuffix):
		return uint8(weightMemory + weightPerPointerStep*(pointerStepCount*p.countPointers(data)/max(1, len(data)/wordSize)))
	case strings.HasPrefix(relativePath, checkpoint.LargeFileDirectory+"/"):
		return weightDataFile
	case !isInRoot:
		return weightUnused
	case isUsed:
		return weight
	case p.isFunctionFile(sandboxPath):
		return weightFunctionFile
	}
	return weightUnused
}

// countPointers counts the aligned words of data that are addresses of the process's memory.
func (p *usePrior) countPointers(data []byte) (count int) {
	if len(p.mappings) == 0 {
		return 0
	}
	lowest, highest, last := p.mappings[0].Start, p.mappings[len(p.mappings)-1].End, p.mappings[0].Range
	for ; len(data) >= wordSize; data = data[wordSize:] {
		address := binary.LittleEndian.Uint64(data)
		if address < lowest || address >= highest {
			continue
		}
		if address < last.Start || address >= last.End {
			last = p.mappings[sort.Search(len(p.mappings), func(index int) bool { return p.mappings[index].End > address })].Range
		}
		if address >= last.Start {
			count++
		}
	}
	return count
}
