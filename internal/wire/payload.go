package wire

import "github.com/burst-runtime/burst/internal/kv"

// NewPayloadReference returns the message that names payload.
func NewPayloadReference(payload kv.Payload) *PayloadReference {
	return &PayloadReference{IdHigh: payload.ID[0], IdLow: payload.ID[1], ByteCount: payload.ByteCount}
}

// GetPayload returns the zero value for a nil reference.
func (r *PayloadReference) GetPayload() kv.Payload {
	return kv.Payload{ID: [2]uint64{r.GetIdHigh(), r.GetIdLow()}, ByteCount: r.GetByteCount()}
}
