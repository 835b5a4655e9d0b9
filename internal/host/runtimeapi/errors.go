package runtimeapi

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// ErrUnfetchablePage ends a sandbox that may be waiting for a page that cannot be fetched.
var ErrUnfetchablePage = errors.New("a page of the snapshot cannot be fetched")

const (
	maxErrorTypeBytes    = 128
	maxErrorMessageBytes = 4 << 10
)

// InitError reports that the function failed during initialization or in a
// snapshot hook. It is the user's fault.
type InitError struct {
	Type    string
	Message string
	LogTail []byte
}

func (e *InitError) Error() string {
	text := e.Type + ": " + e.Message
	if output := strings.TrimSpace(string(e.LogTail)); output != "" {
		text += "\nfunction output:\n" + output
	}
	return strings.ToValidUTF8(text, "\uFFFD")
}

// errorObject is the JSON form of a Lambda function error.
type errorObject struct {
	Type    string `json:"errorType"`
	Message string `json:"errorMessage"`
}

// parseErrorObject reads an error that a process posted. The body need not be
// JSON; headerType is the value of the error type header.
func parseErrorObject(headerType string, body []byte) errorObject {
	var object errorObject
	if json.Unmarshal(body, &object) != nil {
		object.Message = string(body)
	}
	errorType := strings.Map(keepPrintableASCII, cmp.Or(object.Type, headerType))
	object.Type = cmp.Or(strings.TrimSpace(errorType[:min(len(errorType), maxErrorTypeBytes)]), "Unhandled")
	object.Message = object.Message[:min(len(object.Message), maxErrorMessageBytes)]
	return object
}

func keepPrintableASCII(r rune) rune {
	if r < ' ' || r > '~' {
		return -1
	}
	return r
}

func encodeError(errorType, message string) []byte {
	body, _ := json.Marshal(errorObject{Type: errorType, Message: message}) // strings always encode
	return body
}

func newErrorResult(errorType, format string, args ...any) Result {
	return Result{FunctionError: errorType, Body: encodeError(errorType, fmt.Sprintf(format, args...))}
}

// exitError is the cause recorded by ReportExit.
type exitError struct{ cause error }

func (e *exitError) Error() string {
	if e.cause == nil {
		return "Runtime exited without providing a reason"
	}
	return "Runtime exited with error: " + e.cause.Error()
}

// startError is the cause recorded when a process posts /init/error or /restore/error,
// or when its after-restore hooks exit or time out.
type startError struct{ errorObject }

func (e *startError) Error() string { return e.Type + ": " + e.Message }
