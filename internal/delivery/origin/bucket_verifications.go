package origin

import (
	"encoding/binary"
	"os"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/durable"
)

// verificationsFileName keeps a restart from reading every object again. The file has no checksum, because a damaged
// record matches no listed object, which is then read.
const verificationsFileName = "origin-verifications"

// verification is a successful read of a chunk whose objects had Fingerprint. UnixTime is when the bucket last sent a byte of it.
type verification struct {
	Fingerprint uint64
	UnixTime    int64
}

type verificationRecord struct {
	Hash         chunk.Hash
	Verification verification
}

// loadVerifications takes a file that cannot be read for an empty one.
func loadVerifications(path string) map[chunk.Hash]verification {
	content, _ := os.ReadFile(path)
	records := make([]verificationRecord, len(content)/binary.Size(verificationRecord{}))
	_, _ = binary.Decode(content, binary.LittleEndian, records) // content is long enough
	verifications := make(map[chunk.Hash]verification, len(records))
	for _, record := range records {
		verifications[record.Hash] = record.Verification
	}
	return verifications
}

func saveVerifications(path string, verifications map[chunk.Hash]verification) error {
	records := make([]verificationRecord, 0, len(verifications))
	for hash, verified := range verifications {
		records = append(records, verificationRecord{hash, verified})
	}
	content, err := binary.Append(nil, binary.LittleEndian, records)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, content, 0o600)
}
