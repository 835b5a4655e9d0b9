// Package backupfile frames and verifies a backup: a signature line, then length-prefixed wire.BackupFrame messages,
// of which the last holds the SHA-256 of all bytes before it. It does not import package wire, so that the Go
// client does not depend on gRPC.
package backupfile

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/burst-runtime/burst/api"
)

const (
	signature = "burst backup, format 1\n"
	// maxFrameBytes is far above the size of any frame, and bounds the allocation for a damaged length.
	maxFrameBytes = 64 << 20
)

// The field numbers of wire.BackupFrame.
const (
	stateField protowire.Number = iota + 1
	chunksField
	isLastField
	checksumField
	omittedCountField
)

var errTruncated = errors.New("the backup ends before its last frame")

// encodeLastFrame leaves out a nil checksum, as the releases before cluster version 4 did.
func encodeLastFrame(checksum []byte) []byte {
	frame := protowire.AppendVarint(protowire.AppendTag(nil, isLastField, protowire.VarintType), 1)
	if checksum == nil {
		return frame
	}
	return protowire.AppendBytes(protowire.AppendTag(frame, checksumField, protowire.BytesType), checksum)
}

// Writer writes one backup.
type Writer struct {
	output   io.Writer
	checksum hash.Hash
}

// NewWriter writes the signature.
func NewWriter(output io.Writer) (*Writer, error) {
	checksum := sha256.New()
	w := &Writer{output: io.MultiWriter(output, checksum), checksum: checksum}
	_, err := io.WriteString(w.output, signature)
	return w, err
}

// WriteFrame writes an encoded wire.BackupFrame that has either state or chunks.
func (w *Writer) WriteFrame(frame []byte) error {
	if _, err := w.output.Write(binary.AppendUvarint(nil, uint64(len(frame)))); err != nil {
		return err
	}
	_, err := w.output.Write(frame)
	return err
}

// WriteOmittedCount marks the backup as lacking count events or results. Earlier releases refuse it then.
func (w *Writer) WriteOmittedCount(count int) error {
	return w.WriteFrame(protowire.AppendVarint(protowire.AppendTag(nil, omittedCountField, protowire.VarintType), uint64(count)))
}

// WriteLastFrame completes the backup.
func (w *Writer) WriteLastFrame() error { return w.WriteFrame(encodeLastFrame(w.checksum.Sum(nil))) }

// Reader reads one backup.
type Reader struct {
	input    *bufio.Reader
	checksum hash.Hash
	offset   int64
	frame    []byte
	// omittedCount is the argument of WriteOmittedCount.
	omittedCount uint64
	// err is returned by every call after the first that fails.
	err error
}

// NewReader reads the signature.
func NewReader(input io.Reader) (*Reader, error) {
	r := &Reader{input: bufio.NewReader(input), checksum: sha256.New()}
	actual, err := r.input.Peek(len(signature))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if string(actual) != signature {
		return nil, fmt.Errorf("not a backup: the content starts with %q, expected %q", actual, signature)
	}
	return r, r.readBytes(len(signature))
}

// ReadFrame returns the next encoded wire.BackupFrame before the last, which is valid until the next call.
// It returns io.EOF only at the end of a complete backup whose checksum matches.
func (r *Reader) ReadFrame() ([]byte, error) {
	if r.err == nil {
		r.err = r.readFrame()
	}
	return r.frame, r.err
}

func (r *Reader) readFrame() error {
	frameOffset, precedingChecksum := r.offset, r.checksum.Sum(nil)
	prefix, err := r.input.Peek(binary.MaxVarintLen32)
	length, prefixLength := binary.Uvarint(prefix)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return err
	case err != nil && prefixLength == 0:
		return errTruncated
	case prefixLength <= 0 || length > maxFrameBytes:
		return fmt.Errorf("the backup is damaged: the frame at offset %d has an invalid length", frameOffset)
	}
	if err := r.readBytes(prefixLength); err != nil {
		return err
	}
	if err := r.readBytes(int(length)); err != nil {
		return err
	}
	number, fieldType, fieldLength := protowire.ConsumeField(r.frame)
	switch {
	case length == 0, (number == stateField || number == chunksField) && fieldType == protowire.BytesType && fieldLength == len(r.frame):
		return nil
	case number == omittedCountField && fieldType == protowire.VarintType && fieldLength == len(r.frame):
		r.omittedCount, _ = protowire.ConsumeVarint(r.frame[1:])
		return nil
	case number != isLastField:
		return fmt.Errorf("the backup is damaged: the frame at offset %d has neither state nor chunks", frameOffset)
	case !bytes.Equal(r.frame, encodeLastFrame(precedingChecksum)) && !bytes.Equal(r.frame, encodeLastFrame(nil)):
		return errors.New("the backup is damaged: its content does not match the checksum in its last frame")
	}
	if _, err := r.input.Peek(1); err != nil {
		return err
	}
	return fmt.Errorf("the backup is damaged: it continues after its last frame, at offset %d", r.offset)
}

// readBytes reads count bytes into r.frame.
func (r *Reader) readBytes(count int) error {
	r.frame = slices.Grow(r.frame[:0], count)[:count]
	_, err := io.ReadFull(r.input, r.frame)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errTruncated
	}
	r.checksum.Write(r.frame)
	r.offset += int64(count)
	return err
}

// Copy copies a backup and returns its size. It fails unless the backup is complete and matches its checksum.
// After an api.IncompleteBackupError, it has copied all.
func Copy(output io.Writer, input io.Reader) (int64, error) {
	r, err := NewReader(io.TeeReader(input, output))
	if err != nil {
		return 0, err
	}
	for err == nil {
		_, err = r.ReadFrame()
	}
	if !errors.Is(err, io.EOF) {
		return r.offset, err
	}
	if r.omittedCount > 0 {
		return r.offset, api.IncompleteBackupError{OmittedCount: int(r.omittedCount)}
	}
	return r.offset, nil
}
