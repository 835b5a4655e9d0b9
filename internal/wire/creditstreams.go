package wire

// The services of a scheduler's streams.
const (
	// CreditsService carries PlacerMessage from a store, and PlacerUpdate to it.
	CreditsService = "credits"
	// HostReportsService carries HostReport from a host, and HostCommands to it.
	HostReportsService = "host-reports"
)
