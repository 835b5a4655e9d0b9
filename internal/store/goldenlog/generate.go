package goldenlog

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"strconv"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
)

const (
	commandCount = 1200
	// triesPerCommand bounds the search for a command of one kind that changes the state.
	triesPerCommand = 200
	maxDepth        = 6
)

// generator fills messages by reflection, so it covers every field of the release in which it is compiled. Its values come from
// small domains, so that commands refer to each other.
type generator struct {
	random *rand.Rand
	// commandIndex bounds the values that must follow a counter of the state.
	commandIndex int
}

// generateCommands returns a seeded log. Most of its commands change the state.
func generateCommands(prototype proto.Message, load Load) (commands [][]byte) {
	g, state := &generator{random: rand.New(rand.NewPCG(1, 1))}, ledgertest.State{}
	kinds := prototype.ProtoReflect().Descriptor().Oneofs().Get(0).Fields()
	for len(commands) < commandCount {
		g.commandIndex = len(commands)
		kind, needsChange := kinds.Get(g.random.IntN(kinds.Len())), g.random.IntN(8) > 0
		next := maps.Clone(state)
		apply := load(next)
		for range triesPerCommand {
			command := prototype.ProtoReflect().New()
			g.fillMessage(command, 0)
			command.Set(kind, g.drawValue(kind, command.NewField(kind), 0))
			encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(command.Interface())
			if err != nil || !tryApply(apply, encoded) {
				break
			}
			if !needsChange || !maps.EqualFunc(state, next, bytes.Equal) {
				commands, state = append(commands, encoded), next
				break
			}
		}
	}
	return commands
}

// tryApply returns false for a command that panics, such as one without a message that every leader sets.
func tryApply(apply func([]byte), command []byte) (isApplied bool) {
	defer func() { isApplied = recover() == nil }()
	apply(command)
	return true
}

func (g *generator) fillMessage(message protoreflect.Message, depth int) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		switch {
		case depth == 0 && field.Name() == "version":
			message.Set(field, protoreflect.ValueOfUint32(clusterversion.Latest))
		// No leader proposes a zero in these two.
		case field.Name() == "cell_size":
			message.Set(field, protoreflect.ValueOfUint32(1+g.random.Uint32N(3)))
		case field.Name() == "due_unix_ns":
			message.Set(field, protoreflect.ValueOfInt64(1+g.random.Int64N(100)))
		// Not every release sends this one.
		case field.Name() == "created_unix_ms":
		case depth == maxDepth, depth == 0 && field.ContainingOneof() != nil, g.random.IntN(4) == 0:
		case field.IsMap():
			entries := message.Mutable(field).Map()
			entries.Set(g.drawValue(field.MapKey(), protoreflect.Value{}, depth).MapKey(), g.drawValue(field.MapValue(), entries.NewValue(), depth))
		case field.IsList():
			list := message.Mutable(field).List()
			for range g.random.IntN(3) {
				list.Append(g.drawValue(field, list.NewElement(), depth))
			}
		default:
			message.Set(field, g.drawValue(field, message.NewField(field), depth))
		}
	}
}

// drawValue fills and returns empty if field is a message.
func (g *generator) drawValue(field protoreflect.FieldDescriptor, empty protoreflect.Value, depth int) protoreflect.Value {
	number := g.random.IntN(4)
	if g.random.IntN(3) == 0 {
		number = g.random.IntN(g.commandIndex/8 + 1)
	}
	switch field.Kind() {
	case protoreflect.MessageKind:
		g.fillMessage(empty.Message(), depth+1)
		return empty
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(number%2 == 1)
	case protoreflect.EnumKind:
		values := field.Enum().Values()
		return protoreflect.ValueOfEnum(values.Get(number % values.Len()).Number())
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(strconv.Itoa(g.random.IntN(3)))
	case protoreflect.BytesKind:
		if field.Name() == "body" && number < 2 {
			return protoreflect.ValueOfBytes(make([]byte, 17<<10+number*48<<10))
		}
		return protoreflect.ValueOfBytes(bytes.Repeat([]byte{byte(number % 8)}, 32))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOfUint32(uint32(number))
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return protoreflect.ValueOfUint64(uint64(number))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(int64(number))
	default:
		return empty
	}
}
