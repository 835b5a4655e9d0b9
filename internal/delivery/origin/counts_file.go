package origin

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	countsFileHeader = "burst read counts 2\n"
	// singleMessageFormat marks the file of earlier releases, which is one wire.ReadCounts.
	singleMessageFormat = 1
	// minRewriteBytes is the least that is appended between two rewrites of a countsFile.
	minRewriteBytes = 1 << 20
)

// countsFile is a header and a sequence of records: a length, a wire.ReadCounts and its checksum. Counts only rise, so a damaged
// one would spread to every store and stay. It is not safe for concurrent use.
type countsFile struct {
	path string
	// output is nil before the first rewrite and after an error, because the file may then end within a record.
	output                        *os.File
	rewrittenBytes, appendedBytes int
	isUnsynced                    bool
}

// load returns, beside an error, the counts that precede a damaged or incomplete record.
func (f *countsFile) load() (counts []*wire.ReadCount, err error) {
	content, err := os.ReadFile(f.path)
	if err != nil {
		return nil, err
	}
	var saved wire.ReadCounts
	records, hasHeader := bytes.CutPrefix(content, []byte(countsFileHeader))
	if !hasHeader {
		if proto.Unmarshal(content, &saved) != nil || saved.Format != singleMessageFormat {
			return nil, errors.New("the file has an unknown format")
		}
		return saved.Counts, nil
	}
	for len(records) > 0 {
		encoded, length := protowire.ConsumeBytes(records)
		checksum, checksumLength := protowire.ConsumeFixed64(records[max(length, 0):])
		if length < 0 || checksumLength < 0 || checksum != xxhash.Sum64(encoded) || proto.Unmarshal(encoded, &saved) != nil {
			return counts, fmt.Errorf("the record at offset %d is damaged or incomplete", len(content)-len(records))
		}
		counts, records = append(counts, saved.Counts...), records[length+checksumLength:]
	}
	return counts, nil
}

func appendCountsRecord(buffer []byte, counts []*wire.ReadCount) ([]byte, error) {
	encoded, err := proto.Marshal(&wire.ReadCounts{Counts: counts})
	return protowire.AppendFixed64(protowire.AppendBytes(buffer, encoded), xxhash.Sum64(encoded)), err
}

func (f *countsFile) needsRewrite() bool {
	return f.output == nil || f.appendedBytes > max(f.rewrittenBytes, minRewriteBytes)
}

// rewrite replaces the file atomically and durably.
func (f *countsFile) rewrite(counts []*wire.ReadCount) error {
	f.close()
	encoded, err := appendCountsRecord([]byte(countsFileHeader), counts)
	if err == nil {
		err = renameio.WriteFile(f.path, encoded, 0o600)
	}
	if err == nil {
		f.output, err = os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
	}
	f.rewrittenBytes, f.appendedBytes = len(encoded), 0
	return err
}

// appendCounts requires that needsRewrite is false.
func (f *countsFile) appendCounts(counts []*wire.ReadCount) error {
	encoded, err := appendCountsRecord(nil, counts)
	if err != nil {
		return err
	}
	f.appendedBytes, f.isUnsynced = f.appendedBytes+len(encoded), true
	if _, err = f.output.Write(encoded); err != nil {
		f.close()
	}
	return err
}

func (f *countsFile) sync() (err error) {
	if f.isUnsynced {
		if f.isUnsynced, err = false, f.output.Sync(); err != nil {
			f.close()
		}
	}
	return err
}

func (f *countsFile) close() {
	if f.output != nil {
		_ = f.output.Close() // The next save rewrites the file.
	}
	f.output, f.isUnsynced = nil, false
}
