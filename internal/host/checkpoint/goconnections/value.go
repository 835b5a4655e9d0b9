package goconnections

import (
	"encoding/binary"
	"io"
	"reflect"
	"strings"
)

// Offsets in the descriptors of internal/abi, which a stripped program keeps for reflection.
const (
	kindOffset, nameOffset, typeBytes = 23, 40, 48
	kindMask                          = 1<<5 - 1
	// elementOffset is in a pointer or slice type. membersOffset is that of the fields of a struct, or the methods of an interface.
	elementOffset, membersOffset = 48, 56
	fieldBytes, maxFieldCount    = 24, 128
	// maxElementCount bounds the walk through a slice or a list that the function controls.
	maxElementCount = 1024
)

// heap reads the values of a Go process by the names of their fields.
type heap struct {
	memory io.ReaderAt
	// typesAddress is the base of the offsets of names.
	typesAddress uint64
	fields       map[uint64]map[string]field // by type, and then by name
}

type field struct{ typeAddress, offset uint64 }

// readWord returns 0 for an address that is not mapped.
func (h *heap) readWord(address uint64) uint64 {
	var word [8]byte
	_, _ = h.memory.ReadAt(word[:], int64(address))
	return binary.LittleEndian.Uint64(word[:])
}

// readName returns "" for a name whose length takes more than a byte.
func (h *heap) readName(address uint64) string {
	const headerBytes, maxLength = 2, 127
	var content [headerBytes + maxLength]byte
	if _, _ = h.memory.ReadAt(content[:], int64(address)); content[1] > maxLength {
		return ""
	}
	return string(content[headerBytes:][:content[1]])
}

func (h *heap) readTypeName(typeAddress uint64) string {
	return strings.TrimPrefix(h.readName(h.typesAddress+uint64(uint32(h.readWord(typeAddress+nameOffset)))), "*")
}

func (h *heap) readKind(typeAddress uint64) reflect.Kind {
	return reflect.Kind(h.readWord(typeAddress+kindOffset) & kindMask)
}

// findField returns the zero value unless the type is a struct with that field.
func (h *heap) findField(typeAddress uint64, name string) field {
	if h.fields[typeAddress] == nil && len(h.fields) < maxElementCount && h.readKind(typeAddress) == reflect.Struct {
		h.fields[typeAddress] = map[string]field{}
		for index := range min(h.readWord(typeAddress+membersOffset+8), maxFieldCount) {
			entry := h.readWord(typeAddress+membersOffset) + index*fieldBytes
			h.fields[typeAddress][h.readName(h.readWord(entry))] = field{h.readWord(entry + 8), h.readWord(entry + 16)}
		}
	}
	return h.fields[typeAddress][name]
}

// value is a variable in the process. One that does not exist has the type 0, and so have its fields.
type value struct {
	*heap
	address, typeAddress uint64
}

func (v value) exists() bool { return v.typeAddress != 0 && v.address != 0 }

// getWord returns an integer or a pointer.
func (v value) getWord() uint64 {
	if !v.exists() {
		return 0
	}
	return v.readWord(v.address)
}

// dereference returns the target of a pointer or of an interface that holds one, and any other value as it is.
func (v value) dereference() value {
	if v.readKind(v.typeAddress) == reflect.Interface {
		dynamicType := v.getWord()
		if hasMethods := v.readWord(v.typeAddress+membersOffset+8) > 0; hasMethods {
			dynamicType = v.readWord(dynamicType + 8)
		}
		if v = (value{v.heap, v.address + 8, dynamicType}); v.readKind(dynamicType) != reflect.Pointer {
			return value{heap: v.heap}
		}
	}
	if v.readKind(v.typeAddress) == reflect.Pointer {
		return value{v.heap, v.getWord(), v.readWord(v.typeAddress + elementOffset)}
	}
	return v
}

// selectField follows path, which has names of fields with dots between them.
func (v value) selectField(path string) value {
	for name := range strings.SplitSeq(path, ".") {
		if v = v.dereference(); !v.exists() {
			return value{heap: v.heap}
		}
		selected := v.findField(v.typeAddress, name)
		v = value{v.heap, v.address + selected.offset, selected.typeAddress}
	}
	return v
}

// listElements returns the elements of a slice of pointers.
func (v value) listElements() (elements []value) {
	if length := v.readWord(v.address + 8); v.exists() && length <= maxElementCount {
		for index := range length {
			elements = append(elements, value{v.heap, v.getWord() + 8*index, v.readWord(v.typeAddress + elementOffset)})
		}
	}
	return elements
}
