package wire

// The services of transport streams.
const (
	// LedgerService carries LedgerCalls and LedgerReplies.
	LedgerService = "ledger"
	// RunsService carries RunCommands and RunReports.
	RunsService = "runs"
)

// SmallPayloadBytes is the largest event or result that is sent before its receiver has asked for it.
const SmallPayloadBytes = 16 << 10
