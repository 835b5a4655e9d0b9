package invoker

import (
	"strconv"
	"strings"
)

// repeatSeparator is part of the stored state.
const repeatSeparator = "-r"

// FormatRepeatID returns the invocation ID of a try of a call between functions. Callers and replays submit a try only
// after the previous one has failed, and a shard accepts an ID once. So no two tries overlap, and none follows a success.
func FormatRepeatID(requestID string, repeatIndex int) string {
	if repeatIndex == 0 {
		return requestID
	}
	return requestID + repeatSeparator + strconv.Itoa(repeatIndex)
}

// ParseRepeatID requires an id that FormatRepeatID has returned.
func ParseRepeatID(id string) (requestID string, repeatIndex int) {
	requestID, suffix, _ := strings.Cut(id, repeatSeparator)
	repeatIndex, _ = strconv.Atoi(suffix) // the first try has no suffix
	return requestID, repeatIndex
}
