package history

import (
	"math"
	"net/http"

	"github.com/anishathalye/porcupine"
)

// recordState is the ledger's record of one ID in the sequential specification.
type recordState struct {
	isAccepted, isCompleted bool
	result                  string
}

// recordModel allows a record to be accepted once and completed once. A completion takes effect
// when it is first read, which is the latest time that the history allows.
var recordModel = porcupine.Model{
	Init: func() any { return recordState{} },
	Step: func(before, input, _ any) (bool, any) {
		state, exchange := before.(recordState), input.(Exchange)
		if exchange.Operation == OperationConflict {
			return exchange.Status == http.StatusUnprocessableEntity, state
		}
		if exchange.Status == http.StatusNotFound || exchange.Status == http.StatusTooManyRequests {
			return !state.isAccepted, state
		}
		state.isAccepted = state.isAccepted || exchange.Operation == OperationSubmit
		switch exchange.Status {
		case http.StatusAccepted:
			return state.isAccepted && !state.isCompleted, state
		case http.StatusOK:
			return state.isAccepted && (!state.isCompleted || state.result == exchange.Body), recordState{true, true, exchange.Body}
		}
		return true, state
	},
}

// isLinearizable reports whether one ID's responses have an order that recordModel allows.
func isLinearizable(exchanges []Exchange) bool {
	var operations []porcupine.Operation
	var earliestPending *Exchange
	for index, exchange := range exchanges {
		switch {
		case !exchange.isIndeterminate():
			operations = append(operations, porcupine.Operation{Input: exchange, Call: int64(exchange.Call), Return: int64(exchange.Return)})
		case exchange.Operation == OperationSubmit && (earliestPending == nil || exchange.Call < earliestPending.Call):
			earliestPending = &exchanges[index]
		}
	}
	// A submit with an unknown outcome may take effect at any later time, or never. The earliest
	// such submit allows every order that the others would.
	if earliestPending != nil {
		operations = append(operations, porcupine.Operation{Input: *earliestPending, Call: int64(earliestPending.Call), Return: math.MaxInt64})
	}
	return porcupine.CheckOperations(recordModel, operations)
}
