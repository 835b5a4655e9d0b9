package chunk

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// Codecs are pooled so that an idle node retains none of their buffers.
var (
	encoderPool = sync.Pool{New: func() any { return newEncoder() }}
	decoderPool = sync.Pool{New: func() any { return newDecoder() }}
)

type encoder struct {
	*zstd.Encoder
	buffer []byte
}

func newEncoder() *encoder {
	zstdEncoder, err := zstd.NewWriter(nil,
		zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderLevel(zstd.SpeedDefault),
		zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(MaxSize),
		zstd.WithZeroFrames(true))
	if err != nil {
		panic(fmt.Sprintf("create zstd encoder: %v", err))
	}
	return &encoder{Encoder: zstdEncoder}
}

func newDecoder() *zstd.Decoder {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(2*MaxSize))
	if err != nil {
		panic(fmt.Sprintf("create zstd decoder: %v", err))
	}
	return decoder
}

// Encode compresses at most MaxSize raw bytes and returns the chunk's hash and stored form.
// Equal input gives equal output. The result does not alias raw.
func Encode(raw []byte) (Hash, []byte) {
	pooled := encoderPool.Get().(*encoder)
	defer encoderPool.Put(pooled)
	pooled.buffer = pooled.EncodeAll(raw, pooled.buffer[:0])
	return sha256.Sum256(pooled.buffer), bytes.Clone(pooled.buffer)
}

// Decode appends the raw bytes of a stored chunk to dst. It does not verify the hash.
func Decode(dst, stored []byte) ([]byte, error) {
	decoder := decoderPool.Get().(*zstd.Decoder)
	defer decoderPool.Put(decoder)
	raw, err := decoder.DecodeAll(stored, dst)
	if err != nil {
		return nil, fmt.Errorf("decompress chunk of %d stored bytes: %w", len(stored), err)
	}
	return raw, nil
}
