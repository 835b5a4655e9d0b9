package calls

import (
	"net/http"
	"sync"
)

// answerWriter calls onFirstWrite before it passes on a status or any part of a body. The time between two parts of a large
// result is a wait for a store, and that within a write is the handler's.
type answerWriter struct {
	http.ResponseWriter
	caller       *caller
	key          waitKey
	onFirstWrite func()
	once         sync.Once
	// transfer is the wait for the next part, or nil.
	transfer *wait
}

func (w *answerWriter) WriteHeader(status int) {
	w.once.Do(w.onFirstWrite)
	w.ResponseWriter.WriteHeader(status)
}

func (w *answerWriter) Write(part []byte) (int, error) {
	w.once.Do(w.onFirstWrite)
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
