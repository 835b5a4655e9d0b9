package entropy

import (
	"bytes"
	"debug/gosym"
	"io"
	"regexp"
	"slices"

	"golang.org/x/sys/unix"
)

// Protocol is that of a pooled connection which can have session state.
type Protocol string

// The protocols whose statements the tracker reads.
const (
	Postgres Protocol = "PostgreSQL"
	Redis    Protocol = "Redis"
)

const maxStatementBytes = 1 << 20

var (
	databaseClientFunction = regexp.MustCompile(`^github\.com/(jackc/pg|redis/go-redis)`)
	// connectingFunction matches the callers of a handshake and of its hooks, which a new connection repeats.
	connectingFunction = regexp.MustCompile(`\.initConn$|/puddle.*\.(initResourceValue|CreateResource)|/stdlib\.\(?\*?connector\)?\.Connect$`)

	redisSessionCommand = regexp.MustCompile(`(?i)\*\d+\r\n\$\d+\r\n(auth|hello|readonly|select|client\r\n\$\d+\r\n(no-\w+|reply|setname|tracking))\r\n`)
)

// linksDatabaseClient reports whether the program's writes need to be observed.
func (p *GoProgram) linksDatabaseClient() bool {
	return slices.ContainsFunc(p.table.Funcs, func(function gosym.Func) bool { return databaseClientFunction.MatchString(function.Name) })
}

// recordWrite looks for session state in what a database client sends, in plain text or through crypto/tls.
func (o *goObserver) recordWrite(memory io.ReaderAt, buffer Span, registers unix.PtraceRegs) {
	if buffer.Length == 0 || !bytes.ContainsAny(readBytes(memory, buffer.Address, 1), "*BCPQ") {
		return
	}
	content, protocol := readBytes(memory, buffer.Address, int(min(buffer.Length, maxStatementBytes))), Postgres
	if content[0] == '*' {
		protocol = Redis
	}
	if o.sessionSites[protocol] != "" || protocol == Redis && !redisSessionCommand.Match(content) || protocol == Postgres && !o.postgres.mayLeaveState(content) {
		return
	}
	stack := o.program.readStack(memory, registers)
	if slices.ContainsFunc(stack.callers, databaseClientFunction.MatchString) && !slices.ContainsFunc(stack.allCallers, connectingFunction.MatchString) {
		o.sessionSites[protocol] = o.program.describeCallSite(stack.getSite())
	}
}
