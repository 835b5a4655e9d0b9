package manifest

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

const (
	// maxCachedRawBytes covers the largest interpreter with its libraries.
	maxCachedRawBytes = 256 << 20
	// encodingLifetime is how long after a build the cache is emptied, so that an idle host holds none of it.
	encodingLifetime = 20 * time.Second
)

// encodingCache spares successive builds the compression of the chunks that they share, which is half of
// the work for a small function. It keeps a chunk's bytes only from its second use, since most of a
// memory image never recurs. Concurrent use is safe.
type encodingCache struct {
	encodings *lru.Cache[encodingKey, encoding]
	expiry    *time.Timer
}

// encodingKey identifies raw bytes. The digest covers them padded with zeros, so it needs their length.
type encodingKey struct {
	digest chunk.Hash
	length int
}

// encoding is empty for a chunk that has been seen once.
type encoding struct {
	hash   chunk.Hash
	stored []byte
}

func newEncodingCache(chunkSize int) *encodingCache {
	encodings, _ := lru.New[encodingKey, encoding](maxCachedRawBytes / chunkSize) // fails only for a size below one
	return &encodingCache{encodings: encodings, expiry: time.AfterFunc(encodingLifetime, encodings.Purge)}
}

func (c *encodingCache) restartExpiry() { c.expiry.Reset(encodingLifetime) }

// encodeChunk is chunk.Encode for raw bytes with the given Merkle digest.
func (c *encodingCache) encodeChunk(digest chunk.Hash, raw []byte) (chunk.Hash, []byte) {
	key := encodingKey{digest: digest, length: len(raw)}
	cached, isRepeat := c.encodings.Get(key)
	if cached.stored != nil {
		return cached.hash, cached.stored
	}
	hash, stored := chunk.Encode(raw)
	if isRepeat {
		cached = encoding{hash: hash, stored: stored}
	}
	c.encodings.Add(key, cached)
	return hash, stored
}
