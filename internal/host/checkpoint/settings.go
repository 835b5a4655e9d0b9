package checkpoint

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"
)

// Setting is a system call that sets an attribute that the process changed from its default.
type Setting struct {
	Number    int
	Arguments [5]uint64
	// Buffers holds the data to which arguments point, by the argument's index.
	Buffers map[int][]byte `json:",omitempty"`
	// IsOptional marks an attribute that the restoring host may lack, and that changes no result.
	IsOptional bool `json:",omitempty"`
}

func newSetting(number int, arguments ...uint64) Setting {
	setting := Setting{Number: number}
	copy(setting.Arguments[:], arguments)
	return setting
}

func (s Setting) withBuffer(index int, data []byte) Setting {
	if s.Buffers == nil {
		s.Buffers = map[int][]byte{}
	}
	s.Buffers[index] = data
	return s
}

func (s Setting) asOptional() Setting {
	s.IsOptional = true
	return s
}

// needsOneThread reports a setting that would wait for an RCU grace period in a process with several threads.
func (s Setting) needsOneThread() bool { return s.Number == unix.SYS_MEMBARRIER }

func (r *restorer) applySettings(settings []Setting) {
	for _, setting := range settings {
		for _, index := range slices.Sorted(maps.Keys(setting.Buffers)) {
			if index >= 0 && index < len(setting.Arguments) {
				setting.Arguments[index] = r.Data(setting.Buffers[index])
			}
		}
		// Settings are not privileged, so the seccomp filter bounds them.
		if call := r.Call(setting.Number, setting.Arguments[:]...); setting.IsOptional {
			call.IgnoreFailure()
		}
	}
}
