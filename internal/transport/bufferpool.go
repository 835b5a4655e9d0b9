package transport

import (
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/mem"
)

// gRPC clears the whole buffer that it takes for a message, and its own pool has no size between 32 KiB and 1 MiB. With parts of
// 64 KiB that was a fifth of a store's CPU; see journal/payloads-outside-the-log.md. The codec uses only the default pool.
func init() {
	pool, err := mem.NewBinaryTieredBufferPool(8, 12, 14, 15, 16, 17, 18, 19, 20)
	if err != nil {
		panic(err) // The exponents are valid.
	}
	experimental.SetDefaultBufferPool(pool)
}
