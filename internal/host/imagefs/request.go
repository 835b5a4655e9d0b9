package imagefs

import (
	"bytes"
	"encoding/binary"
)

const (
	opcodeLookup    = 1
	opcodeRead      = 15
	opcodeInit      = 26
	opcodeInterrupt = 36
)

// request is a fuse_in_header and the arguments of its operation.
type request []byte

func (r request) getOpcode() uint32 { return binary.LittleEndian.Uint32(r[4:]) }
func (r request) getID() uint64     { return binary.LittleEndian.Uint64(r[8:]) }
func (r request) getInode() uint64  { return binary.LittleEndian.Uint64(r[16:]) }
func (r request) getUserID() uint32 { return binary.LittleEndian.Uint32(r[24:]) }

// getReadOffset is valid for opcodeRead.
func (r request) getReadOffset() int64 { return int64(binary.LittleEndian.Uint64(r[48:])) }

// getName is valid for opcodeLookup.
func (r request) getName() string { return string(bytes.TrimSuffix(r[40:], []byte{0})) }
