package api

// AcceptLossRequest is the body of POST /v1/shards/accept-loss.
type AcceptLossRequest struct {
	// Shards are those of which the status says that all or most replicas are lost.
	Shards []uint32 `json:"shards,omitempty"`
	// Catalog and Directory accept the loss of most replicas of the catalog and of the store directory.
	Catalog   bool `json:"catalog,omitempty"`
	Directory bool `json:"directory,omitempty"`
}
