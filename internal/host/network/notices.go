package network

import (
	"fmt"
	"slices"
	"sync"
)

// maxNotices bounds the lines that one call of TakeNotices returns, apart from the one that reports omissions.
const maxNotices = 4

// noticeLog collects lines for the function's log. The zero value is empty.
type noticeLog struct {
	mu           sync.Mutex
	messages     []string
	hasOmissions bool
	// ignoredMessage is that of SetServerPort.
	ignoredMessage string
}

func (l *noticeLog) add(message string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case message == l.ignoredMessage || slices.Contains(l.messages, message):
	case len(l.messages) < maxNotices:
		l.messages = append(l.messages, message)
	default:
		l.hasOmissions = true
	}
}

// TakeNotices returns a line for each distinct egress that was denied, or has failed in the host, since the previous call. It does not block.
func (n *Network) TakeNotices() (lines []byte) {
	if monitor := n.denials.Load(); monitor != nil {
		monitor.collect()
	}
	l := &n.hooks.notices
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hasOmissions {
		l.messages = append(l.messages, "further messages about egress were omitted")
	}
	for _, message := range l.messages {
		lines = fmt.Appendf(lines, "burst: %s\n", message)
	}
	l.messages, l.hasOmissions = nil, false
	return lines
}
