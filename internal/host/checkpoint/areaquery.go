package checkpoint

import (
	"errors"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// areaQuery is struct procmap_query of Linux 6.11.
type areaQuery struct {
	size, queryFlags, queryAddress              uint64
	start, end, flags, pageBytes, offset, inode uint64
	deviceMajor, deviceMinor                    uint32
	nameBytes, buildIDBytes                     uint32
	name, buildID                               *byte
}

const (
	procmapQuery = 0xc0686611 // PROCMAP_QUERY
	// The lowest three flags of an area have the values of PROT_READ, PROT_WRITE and PROT_EXEC.
	areaProtectionFlags, areaSharedFlag = 0x7, 0x8
	queryCoveringOrNext                 = 0x10
)

// lookUpAreas returns the areas that overlap within, at a cost that does not grow with the number of the others. An earlier
// kernel fails with ENOTTY.
func lookUpAreas(tid int, within Range) (areas []Area, err error) {
	descriptor, err := unix.Open(procfile.Path(tid, "maps"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("open", err)
	}
	defer unix.Close(descriptor)
	var name [unix.PathMax]byte
	var pinner runtime.Pinner
	pinner.Pin(&name)
	defer pinner.Unpin()
	for address := within.Start; address < within.End; {
		query := areaQuery{size: uint64(unsafe.Sizeof(areaQuery{})), queryFlags: queryCoveringOrNext, queryAddress: address, nameBytes: unix.PathMax, name: &name[0]}
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), procmapQuery, uintptr(unsafe.Pointer(&query)))
		if errors.Is(errno, unix.ENOENT) {
			break
		} else if errno != 0 {
			return nil, os.NewSyscallError("PROCMAP_QUERY", errno)
		}
		areas = append(areas, Area{
			Range: Range{query.start, query.end}, Protection: query.flags & areaProtectionFlags, IsShared: query.flags&areaSharedFlag != 0,
			Offset: query.offset, HasFile: query.deviceMajor|query.deviceMinor != 0, Name: unix.ByteSliceToString(name[:query.nameBytes]),
		})
		address = query.end
	}
	return areas, nil
}
