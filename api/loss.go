package api

// AcceptLossRequest is the body of POST /v1/shards/accept-loss.
type AcceptLossRequest struct {
	// Shards are those of which the status says that every replica is lost.
	Shards []uint32 `json:"shards"`
}
