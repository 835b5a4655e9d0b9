package ledger

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/wire"
)

// DecodeCommand fails for a command whose version, kind, or a field of whose kind, this binary does not know:
// applying the rest would make the replicas diverge. Messages that other nodes built, such as a result
// or a version, may have unknown fields, which are stored as they are.
func DecodeCommand(encoded []byte) (*wire.LedgerCommand, error) {
	command := &wire.LedgerCommand{}
	if err := proto.Unmarshal(encoded, command); err != nil {
		return nil, fmt.Errorf("decode ledger command of %d bytes: %w", len(encoded), err)
	}
	if command.Version > clusterversion.Latest {
		return nil, fmt.Errorf("ledger command has version %d, and this binary supports up to %d", command.Version, clusterversion.Latest)
	}
	message := command.ProtoReflect()
	kind := message.WhichOneof(message.Descriptor().Oneofs().Get(0))
	if kind == nil || len(message.GetUnknown()) > 0 {
		return nil, fmt.Errorf("ledger command that starts with %.16x has an unknown kind or field", encoded)
	}
	if unknown := message.Get(kind).Message().GetUnknown(); len(unknown) > 0 {
		return nil, fmt.Errorf("ledger command %s has unknown fields that start with %.16x", kind.Name(), []byte(unknown))
	}
	return command, nil
}
