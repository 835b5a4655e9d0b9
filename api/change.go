package api

// HeaderChangeID carries the ID of a Change, in the request and in its response.
const HeaderChangeID = "Burst-Change-Id"

// Change identifies all tries of one deploy, rollback, deletion, prewarm or drain. The changes of one
// subject take effect at most once each, in the order of their IDs.
type Change struct {
	// ID is valid only with the token that requested it.
	ID uint64 `json:"id"`
}
