package cgroup

import "path/filepath"

// oomGroup, if it is 1, makes the kernel kill all processes of a v2 cgroup together. Kubernetes sets it for each container.
var oomGroup = counter{file: "memory.oom.group"}

// disableGroupKill lets the kernel kill a sandbox without the host, whose cgroup is own. It changes no ancestor, because those are not
// delegated to the host. It returns the cgroups that still have the setting.
func disableGroupKill(own string) (remaining []string) {
	if readCounter(own, oomGroup) == 1 {
		_ = writeValue(own, oomGroup.file, "0") // the result shows a failure
	}
	for directory := own; directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
		if readCounter(directory, oomGroup) == 1 {
			remaining = append(remaining, directory)
		}
	}
	return remaining
}

// ListGroupKillers returns the cgroups whose memory.oom.group would make the kernel kill the host together with a sandbox.
func (p *Pool) ListGroupKillers() []string { return p.groupKillers }
