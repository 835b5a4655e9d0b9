package api

// Readiness tells whether a number of sandboxes of a function's current version could start now without fetching it.
type Readiness struct {
	Ready   bool   `json:"ready"`
	Version string `json:"version"`
	// Sandboxes is the number that could, on Hosts hosts.
	Sandboxes uint64 `json:"sandboxes"`
	Hosts     uint32 `json:"hosts"`
	// Missing names each cause for which Ready is false.
	Missing []string `json:"missing"`
}
