package entropy

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// generatorSeedBytes is the seed of ChaCha and xoshiro256, as in Rust's ThreadRng. Hash tables draw 8, 16 or 64
// bytes, and OpenSSL, which reseeds itself, draws 48.
const generatorSeedBytes = 32

// nativeCall summarizes the draws that return to one address.
type nativeCall struct {
	drawSizes
	drawsSeed, drawsPythonSeed bool
}

func (o *libcObserver) recordCall(returnAddress, byteCount uint64) {
	if o.calls[returnAddress] == nil && len(o.calls) < maxCallSiteCount {
		o.calls[returnAddress] = &nativeCall{}
	}
	if call := o.calls[returnAddress]; call != nil {
		call.add(byteCount)
		call.drawsSeed = call.drawsSeed || byteCount == generatorSeedBytes
		call.drawsPythonSeed = call.drawsPythonSeed || byteCount == pythonSeedBytes
	}
}

// listCallSites returns those in an executable mapping.
func (o *libcObserver) listCallSites(mapping *procfs.ProcMap) (callSites []CallSite) {
	addresses := slices.DeleteFunc(slices.Sorted(maps.Keys(o.calls)), func(address uint64) bool { return !contains(mapping, address) })
	if len(addresses) == 0 {
		return nil
	}
	functions := readSymbols(o.pid, mapping, elf.STT_FUNC)
	for _, address := range addresses {
		location := fmt.Sprintf("offset %#x", address-uint64(mapping.StartAddr)+uint64(mapping.Offset))
		if index := slices.IndexFunc(functions, func(symbol elf.Symbol) bool { return address-1-symbol.Value < symbol.Size }); index >= 0 {
			location = functions[index].Name
		}
		location = strings.ToValidUTF8(fmt.Sprintf("%.*s (%s)", maxNameBytes, location, path.Base(mapping.Pathname)), "?")
		site := CallSite{location, o.calls[address].describePool()}
		// Ruby draws on behalf of the program, which wants a key, and mimalloc only randomizes its free lists.
		if o.calls[address].drawsSeed && !IsRubyInterpreter(mapping.Pathname) && !containsText(o.pid, mapping, "mimalloc: ") {
			site.State = "the seed of a generator"
		}
		callSites = append(callSites, site)
	}
	return callSites
}

// containsText searches the file of a mapping.
func containsText(pid int, mapping *procfs.ProcMap, text string) bool {
	file, err := os.Open(getMappedPath(pid, mapping))
	if err != nil {
		return false
	}
	defer file.Close()
	content, _ := io.ReadAll(io.LimitReader(file, maxTableBytes)) // a part is enough
	return bytes.Contains(content, []byte(text))
}

// locateRandomTable finds the state of rand and random in glibc's data, by the end of its struct random_data:
//
//	int32_t *state; int rand_type, rand_deg, rand_sep; int32_t *end_ptr;
func locateRandomTable(memory io.ReaderAt, data *procfs.ProcMap) []Span {
	const tableType, tableLength, tapDistance = 3, 31, 3
	parameters, _ := binary.Append(nil, binary.LittleEndian, []int32{tableType, tableLength, tapDistance}) // the type is valid
	offset := bytes.Index(readBytes(memory, uint64(data.StartAddr), int(min(data.EndAddr-data.StartAddr, heapBlockBytes))), parameters)
	address := uint64(data.StartAddr) + uint64(offset)
	if table := readWord(memory, address-8); offset >= 0 && readWord(memory, address+16) == table+4*tableLength {
		return []Span{{table, 4 * tableLength}}
	}
	return nil
}
