package checkpoint

import (
	"encoding/binary"
	"os"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// ListWrittenPages returns the address of each page of p's mappings that the copy with this process ID has written, in
// ascending order. It faults no page in.
func (p *Process) ListWrittenPages(pid int) (addresses []uint64, _ error) {
	const entryBytes, batchPages = 8, 8192
	const pageExclusive = 1 << 56 // which the shared page of zeros is not
	pagemap, err := os.Open(procfile.Path(pid, "pagemap"))
	if err != nil {
		return nil, err
	}
	defer pagemap.Close()
	buffer := make([]byte, entryBytes*batchPages)
	for _, mapping := range p.Mappings {
		for address := mapping.Start; address < mapping.End && mapping.Protection&unix.PROT_WRITE != 0 && mapping.Flags&unix.MAP_SHARED == 0; {
			entries := buffer[:entryBytes*min(batchPages, (mapping.End-address)/stub.PageSize)]
			if _, err := pagemap.ReadAt(entries, int64(address/stub.PageSize*entryBytes)); err != nil {
				return nil, err
			}
			for ; len(entries) > 0; entries, address = entries[entryBytes:], address+stub.PageSize {
				if binary.LittleEndian.Uint64(entries)&(pagePresent|pageFileBacked|pageExclusive) == pagePresent|pageExclusive {
					addresses = append(addresses, address)
				}
			}
		}
	}
	return addresses, nil
}

// AppendPopulation adds calls that give a copy its own pages at addresses, which are in ascending order. They change no content.
func AppendPopulation(program *stub.Program, addresses []uint64) {
	for len(addresses) > 0 {
		count := 1
		for count < len(addresses) && addresses[count] == addresses[count-1]+stub.PageSize {
			count++
		}
		program.Call(unix.SYS_MADVISE, addresses[0], uint64(count)*stub.PageSize, unix.MADV_POPULATE_WRITE).IgnoreFailure()
		addresses = addresses[count:]
	}
}
