package checkpoint

import (
	"debug/elf"
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// A copy's files are on other file systems than the process's were, and no system call sets st_dev or
// st_ino. The dynamic linker and SQLite keep both, to recognize a file that they open a second time.
// The capture finds their fields, and each copy fills them in. See journal/file-ids-in-copies.md.

// FileIDField is the address of a file's st_dev and st_ino, which are adjacent 64-bit words.
type FileIDField struct {
	Address uint64
	Path    string
}

// restoreFileIDFields needs descriptors 0 and 1 to be free.
func (r *restorer) restoreFileIDFields() {
	const idBytes = 16 // at the start of struct stat
	if len(r.process.FileIDFields) == 0 {
		return
	}
	stat := r.Value(unix.Stat_t{})
	r.Call(unix.SYS_PIPE, r.Words(0))
	for _, field := range r.process.FileIDFields {
		r.Call(unix.SYS_STAT, r.String(field.Path), stat)
		r.Call(unix.SYS_WRITE, 1, stat, idBytes)
		r.Call(unix.SYS_READ, 0, field.Address, idBytes).RequireResult(2)
	}
	r.Call(unix.SYS_CLOSE_RANGE, 0, 1)
}

// linkMap is the public start of the structure that glibc and musl have for each loaded object.
type linkMap struct{ Base, Name, Dynamic, Next uint64 }

// findLinkerFileIDs follows the lists that the dynamic linker keeps for debuggers. It ends a list at an unreadable address.
func (c *capture) findLinkerFileIDs() error {
	// Each object has an area. The bound ends a damaged list.
	remainingCount := len(c.areas)
	for address := c.findLinkerDebugState(); address != 0 && remainingCount > 0; remainingCount-- {
		var state struct { // struct r_debug_extended
			Version, _           int32
			First, _, _, _, Next uint64
		}
		_ = c.readValue(address, &state)
		var object linkMap
		for next := state.First; next != 0 && remainingCount > 0 && c.readValue(next, &object) == nil; next = object.Next {
			remainingCount--
			if err := c.findObjectFileID(next, object); err != nil {
				return err
			}
		}
		if address = state.Next; state.Version < 2 { // only dlmopen makes further lists
			break
		}
	}
	return nil
}

// findLinkerDebugState returns the value of the executable's DT_DEBUG, or 0.
func (c *capture) findLinkerDebugState() uint64 {
	const auxHeaders, auxHeaderCount = 3, 5 // AT_PHDR and AT_PHNUM
	address := procfile.GetAuxValue(c.process.AuxVector, auxHeaders)
	headers := make([]elf.Prog64, uint16(procfile.GetAuxValue(c.process.AuxVector, auxHeaderCount)))
	_ = c.readValue(address, headers)
	var shift uint64
	for _, header := range headers {
		switch elf.ProgType(header.Type) {
		case elf.PT_PHDR:
			shift = address - header.Vaddr
		case elf.PT_DYNAMIC:
			var entry elf.Dyn64
			for next := header.Vaddr + shift; c.readValue(next, &entry) == nil && entry.Tag != int64(elf.DT_NULL); next += 16 {
				if entry.Tag == int64(elf.DT_DEBUG) {
					return entry.Val
				}
			}
		}
	}
	return 0
}

// findObjectFileID searches the private part of the linkMap at address, whose layout differs between versions.
func (c *capture) findObjectFileID(address uint64, object linkMap) error {
	const maxLinkMapBytes = 2 << 10
	mapped, holder := c.findArea(object.Dynamic), c.findArea(address)
	if mapped == nil || !mapped.HasFile || !holder.isPrivateData() {
		return nil
	}
	link := c.getMappedFileLink(*mapped)
	var stat unix.Stat_t
	if err := unix.Stat(link, &stat); err != nil {
		return fmt.Errorf("stat %s: %w", mapped.Name, err)
	}
	end := address + maxLinkMapBytes
	if !c.findArea(end).isPrivateData() {
		end = min(end, holder.End)
	}
	words := make([]uint64, (end-address)/8)
	if err := c.readValue(address, words); err != nil {
		return fmt.Errorf("read the link map of %s: %w", mapped.Name, err)
	}
	for index := range len(words) - 1 {
		if (fileID{words[index], words[index+1]}) == getFileID(&stat) {
			path, err := c.resolvePath(link)
			c.process.FileIDFields = append(c.process.FileIDFields, FileIDField{address + 8*uint64(index), path})
			return err
		}
	}
	return nil
}

// findSQLiteFileIDs searches for the structure of an open database, if a file of /tmp is open:
//
//	struct unixFile { const void *pMethod, *pVfs; struct unixInodeInfo *pInode; int h; ... };
//	struct unixInodeInfo { dev_t dev; uint64_t ino; ... };
//
// No table of numbers looks like that: h must be a descriptor of the very file that pInode names.
func (c *capture) findSQLiteFileIDs() error {
	ids, err := c.listTemporaryDescriptors()
	if len(ids) == 0 || err != nil {
		return err
	}
	found := map[uint64]bool{}
	visit := func(_ uint64, file []uint64) {
		descriptor, address := uint32(file[3]), file[2]
		if int(descriptor) >= len(ids) || ids[descriptor] == (fileID{}) || found[address] ||
			!c.findArea(address).isPrivateData() || c.findArea(file[0]) == nil || c.findArea(file[1]) == nil {
			return
		}
		var stored [2]uint64
		if c.readValue(address, &stored) == nil && (fileID{stored[0], stored[1]}) == ids[descriptor] {
			found[address] = true
			c.process.FileIDFields = append(c.process.FileIDFields, FileIDField{address, c.temporaryPaths[ids[descriptor]]})
		}
	}
	for _, a := range c.areas {
		if a.isPrivateData() && !a.HasFile {
			if err := c.scanPrivateWords(a.Range, 4, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

// listTemporaryDescriptors returns the IDs of the open regular files of /tmp, indexed by descriptor.
func (c *capture) listTemporaryDescriptors() (ids []fileID, err error) {
	numbers, err := procfile.ListNumbers(c.procPath("fd"))
	for _, number := range numbers {
		var stat unix.Stat_t
		if err := unix.Stat(c.procPath("fd", strconv.Itoa(number)), &stat); err != nil {
			return nil, fmt.Errorf("stat descriptor %d: %w", number, err)
		}
		if _, isTemporary := c.temporaryPaths[getFileID(&stat)]; isTemporary && stat.Mode&unix.S_IFMT == unix.S_IFREG {
			ids = append(append(ids, make([]fileID, number-len(ids))...), getFileID(&stat))
		}
	}
	return ids, err
}
