package logexport

import (
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/burst-runtime/burst/internal/clock"
)

const (
	// maxQueueBytes bounds the output that waits for export. A function's output is admitted only while
	// it holds less than is free, so one function takes at most half and leaves room for the others.
	maxQueueBytes = 64 << 20
	// chunkOverheadBytes covers a chunk and its Stream.
	chunkOverheadBytes = 512
	// maxLinesPerTurn is how many lines of one function are exported before the next function's.
	maxLinesPerTurn = 64
)

// chunk is one or more lines of output, or the body of a record about the run if event is set.
type chunk struct {
	stream           *Stream
	text             string
	event, errorType string
	time             time.Time
	chargedBytes     int
}

type functionQueue struct {
	function  string
	chunks    []*chunk
	byteCount int
}

// queue serves the functions in round-robin order, and each function's chunks in order.
type queue struct {
	clock        *clock.Clock
	droppedLines prometheus.Counter
	// pushed holds a value after a push.
	pushed chan struct{}

	mu        sync.Mutex // guards the fields below
	functions map[string]*functionQueue
	order     []*functionQueue
	byteCount int
}

// push returns the number of lines that it dropped: none or all.
func (q *queue) push(c *chunk) (droppedCount int) {
	c.time, c.chargedBytes = q.clock.Now(), len(c.text)+len(c.stream.clientContext)+chunkOverheadBytes
	if !q.tryAppend(c) {
		droppedCount = max(1, strings.Count(c.text, "\n"))
		q.droppedLines.Add(float64(droppedCount))
		return droppedCount
	}
	select {
	case q.pushed <- struct{}{}:
	default:
	}
	return 0
}

func (q *queue) tryAppend(c *chunk) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	function, found := q.functions[c.stream.function]
	if !found {
		function = &functionQueue{function: c.stream.function}
	}
	heldBytes := function.byteCount
	if c.event != "" {
		heldBytes /= 2 // the record that reports a drop needs room that the dropped lines did not have
	}
	if heldBytes+c.chargedBytes > maxQueueBytes-q.byteCount {
		return false
	}
	if !found {
		q.functions[function.function] = function
		q.order = append(q.order, function)
	}
	function.chunks = append(function.chunks, c)
	function.byteCount += c.chargedBytes
	q.byteCount += c.chargedBytes
	return true
}

// pop removes up to maxLinesPerTurn lines of the next function's oldest chunk, and returns them with a copy
// of the chunk. Its time is the first line's, and each further line is one nanosecond later, which keeps
// their order in a log server. lines is empty if the queue is.
func (q *queue) pop() (origin chunk, lines []string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.order) == 0 {
		return origin, nil
	}
	function := q.order[0]
	q.order[0], q.order = nil, q.order[1:]
	head := function.chunks[0]
	origin = *head
	for head.text != "" && len(lines) < maxLinesPerTurn {
		line, rest, _ := strings.Cut(head.text, "\n")
		if len(line) > maxLineBytes {
			end := findSplitIndex(line)
			line, rest = line[:end], head.text[end:]
		}
		lines, head.text = append(lines, line), rest
	}
	head.time = head.time.Add(time.Duration(len(lines)))
	if head.text == "" {
		function.chunks[0], function.chunks = nil, function.chunks[1:]
		function.byteCount -= head.chargedBytes
		q.byteCount -= head.chargedBytes
	}
	if len(function.chunks) > 0 {
		q.order = append(q.order, function)
	} else {
		delete(q.functions, function.function)
	}
	return origin, lines
}

func (q *queue) getByteCount() float64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return float64(q.byteCount)
}
