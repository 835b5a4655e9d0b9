package calls

import (
	"net/http"
	"sync"
)

// statusWriter calls onStatus once, before it passes on a status or any part of a body.
type statusWriter struct {
	http.ResponseWriter
	onStatus func(status int)
	once     sync.Once
}

func (w *statusWriter) reportStatus(status int) { w.once.Do(func() { w.onStatus(status) }) }

func (w *statusWriter) WriteHeader(status int) {
	w.reportStatus(status)
	w.ResponseWriter.WriteHeader(status)
}

func (w *statusWriter) Write(part []byte) (int, error) {
	w.reportStatus(http.StatusOK)
	return w.ResponseWriter.Write(part)
}

// Unwrap is for http.ResponseController.
func (w *statusWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// answerWriter accounts for the time between two parts of a large result as a wait for a store. That within a write is the handler's.
type answerWriter struct {
	statusWriter
	caller *caller
	key    waitKey
	// transfer is the wait for the next part, or nil.
	transfer *wait
}

func (w *answerWriter) Write(part []byte) (int, error) {
	w.reportStatus(http.StatusOK)
	w.settleTransfer()
	byteCount, err := w.ResponseWriter.Write(part)
	if err == nil {
		w.beginTransfer()
	}
	return byteCount, err
}

func (w *answerWriter) beginTransfer() {
	// Like an acceptance, a part involves no callee. No function's name has a slash.
	w.transfer = w.caller.stalls.beginWait(w.key.function+"/part", w.key.id, true, 0)
}

func (w *answerWriter) settleTransfer() {
	if w.transfer != nil {
		w.transfer.settle(nil)
		w.transfer = nil
	}
}

// abandonTransfer has an effect only if the response was aborted, by the client or for lack of a part.
func (w *answerWriter) abandonTransfer() {
	if w.transfer != nil {
		w.caller.endWait(w.transfer, true)
	}
}
