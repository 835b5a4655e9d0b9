package api

// HeaderChangeID carries the ID of a Change, in the request and in its response.
const HeaderChangeID = "Burst-Change-Id"

// HeaderUploadID stands for the bundle when a deploy is compared with an earlier try of its change. It is for a client that packs its
// files again for each try, and draws it once for all of them.
const HeaderUploadID = "Burst-Upload-Id"

// Change identifies all tries of one deploy, rollback, deletion, prewarm or drain. The changes of one
// subject take effect at most once each, in the order of their IDs.
type Change struct {
	// ID is valid only with the token that requested it.
	ID uint64 `json:"id"`
}
