package catalog

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
)

// table is a map whose rows are also stored, each under a prefix byte followed by its key. A row is
// immutable once it is set, so readers may keep it after they release the state's lock.
type table[K string | uint64, R proto.Message] struct {
	prefix byte
	rows   map[K]R
}

func newTable[K string | uint64, R proto.Message](prefix byte) table[K, R] {
	return table[K, R]{prefix: prefix, rows: make(map[K]R)}
}

func (t table[K, R]) set(store kv.ReadWriter, key K, row R) {
	t.rows[key] = row
	store.Set(t.encodeKey(key), encodeRow(row))
}

func (t table[K, R]) delete(store kv.ReadWriter, key K) {
	delete(t.rows, key)
	store.Delete(t.encodeKey(key))
}

// copyRow returns a modifiable copy of a row, or an empty row if there is none.
func (t table[K, R]) copyRow(key K) R {
	if row, found := t.rows[key]; found {
		return proto.CloneOf(row)
	}
	return t.newRow()
}

func (t table[K, R]) newRow() R {
	var row R
	return row.ProtoReflect().New().Interface().(R)
}

func (t table[K, R]) load(store kv.Reader) (err error) {
	clear(t.rows)
	store.Scan([]byte{t.prefix}, []byte{t.prefix + 1}, func(key, value []byte) bool {
		row := t.newRow()
		if err = proto.Unmarshal(value, row); err != nil {
			err = fmt.Errorf("decode catalog row %q: %w", key, err)
			return false
		}
		t.rows[t.decodeKey(key)] = row
		return true
	})
	return err
}

func (t table[K, R]) encodeKey(key K) []byte {
	if number, isNumber := any(key).(uint64); isNumber {
		return binary.BigEndian.AppendUint64([]byte{t.prefix}, number)
	}
	return append([]byte{t.prefix}, any(key).(string)...)
}

func (t table[K, R]) decodeKey(encoded []byte) (key K) {
	switch target := any(&key).(type) {
	case *uint64:
		*target = binary.BigEndian.Uint64(encoded[1:])
	case *string:
		*target = string(encoded[1:])
	}
	return key
}

// encodeRow cannot fail, because every string in a row was validated when its command was decoded.
func encodeRow(row proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(row)
	if err != nil {
		panic(fmt.Sprintf("encode catalog row %T: %v", row, err))
	}
	return encoded
}
