package api

import "time"

// LogLine is one line of the stream that follows a function's output.
type LogLine struct {
	// Time is when the gateway received the line.
	Time time.Time `json:"time"`
	Host string    `json:"host,omitempty"`
	// ID and Version are empty in a notice that is about no invocation.
	ID      string `json:"id,omitempty"`
	Version string `json:"version,omitempty"`
	Text    string `json:"text"`
	// IsNotice is set if the text is the platform's, such as that lines were dropped.
	IsNotice bool `json:"notice,omitempty"`
}
