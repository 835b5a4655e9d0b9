package network

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// visitSockets calls visit with a temporary duplicate of each socket that the processes of threadIDs have open and whose
// inode is a key of connections, and deletes that key. It duplicates no other file, because a duplicate delays a close.
func visitSockets(threadIDs []int, connections map[uint32]*connection, visit func(c *connection, descriptor int)) {
	for _, threadID := range threadIDs {
		if len(connections) > 0 {
			visitProcessSockets(threadID, connections, visit)
		}
	}
}

func visitProcessSockets(processID int, connections map[uint32]*connection, visit func(c *connection, descriptor int)) {
	pidfd, err := unix.PidfdOpen(processID, 0)
	if err != nil { // the process has exited, or the ID is not that of a thread group leader
		return
	}
	defer unix.Close(pidfd)
	directory := fmt.Sprintf("/proc/%d/fd/", processID)
	entries, _ := os.ReadDir(directory) // fails after the process's exit
	for _, entry := range entries {
		var inode uint32
		target, _ := os.Readlink(directory + entry.Name()) // empty after a close
		if _, err := fmt.Sscanf(target, "socket:[%d]", &inode); err != nil || connections[inode] == nil {
			continue
		}
		number, _ := strconv.Atoi(entry.Name())
		duplicate, err := unix.PidfdGetfd(pidfd, number, 0)
		if err != nil {
			continue
		}
		var status unix.Stat_t
		if unix.Fstat(duplicate, &status) == nil && status.Ino == uint64(inode) { // the process may have reused number
			visit(connections[inode], duplicate)
			delete(connections, inode)
		}
		unix.Close(duplicate)
	}
}
