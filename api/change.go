package api

// HeaderChangeID carries the ID of a Change, in the request and in its response.
const HeaderChangeID = "Burst-Change-Id"

// Change identifies all tries of one deploy, rollback, deletion, prewarm or drain. The changes of one
// subject take effect at most once each, in the order of their IDs.
type Change struct {
	// ID is zero until every store has been upgraded to cluster version 2.
	ID uint64 `json:"id"`
}
