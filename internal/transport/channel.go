package transport

import (
	"context"

	"google.golang.org/protobuf/proto"
)

// OpenChannel returns a stream whose messages are wrapped and sent on s. It can only send.
func (s *Stream) OpenChannel(wrap func(proto.Message) proto.Message) *Stream {
	channel := &Stream{parent: s, wrap: wrap}
	channel.ctx, channel.cancel = context.WithCancel(s.ctx)
	return channel
}
