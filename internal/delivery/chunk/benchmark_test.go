package chunk_test

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

var samplePath = flag.String("sample", os.Args[0], "file that BenchmarkCompression compresses")

// BenchmarkCompression compares chunk sizes and levels on a file. Run it with -benchtime 1x.
func BenchmarkCompression(b *testing.B) {
	sample, err := os.ReadFile(*samplePath)
	require.NoError(b, err)
	decoder, err := zstd.NewReader(nil)
	require.NoError(b, err)
	for _, size := range []int{16 << 10, 64 << 10, 256 << 10} {
		for level := zstd.SpeedFastest; level <= zstd.SpeedBestCompression; level++ {
			b.Run(fmt.Sprintf("%dKiB/%s", size>>10, level), func(b *testing.B) {
				encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))
				require.NoError(b, err)
				var stored, decoded []byte
				var storedBytes int
				var encodeTime, decodeTime time.Duration
				for raw := range slices.Chunk(sample, size) {
					startTime := time.Now()
					stored = encoder.EncodeAll(raw, stored[:0])
					encodedTime := time.Now()
					decoded, err = decoder.DecodeAll(stored, decoded[:0])
					encodeTime, decodeTime = encodeTime+encodedTime.Sub(startTime), decodeTime+time.Since(encodedTime)
					require.NoError(b, err)
					storedBytes += len(stored)
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(len(sample))/float64(storedBytes), "ratio")
				b.ReportMetric(float64(len(sample))/1e6/encodeTime.Seconds(), "encode-MB/s")
				b.ReportMetric(float64(len(sample))/1e6/decodeTime.Seconds(), "decode-MB/s")
			})
		}
	}
}
