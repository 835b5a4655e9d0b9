package entropy

import (
	"bytes"
	"debug/gosym"
	"encoding/binary"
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
	databaseClientFunction = regexp.MustCompile(`^github\.com/(jackc/pg|lib/pq|redis/go-redis)`)
	// connectingFunction matches the callers of a handshake and of its hooks, which a new connection repeats.
	connectingFunction = regexp.MustCompile(`\.initConn$|/puddle.*\.(initResourceValue|CreateResource)|/stdlib\.\(?\*?connector\)?\.Connect$|/pq\.\(\*Connector\)\.open$`)

	postgresSessionStatement = regexp.MustCompile(`(?is)(^|;)(\s|--[^\n]*\n|/\*.*?\*/)*(set\s+(session\s+)?(\w+)|listen\b|load\b|prepare\b|declare\b)|` +
		`\b(create(\s+\w+){0,2}|into)\s+temp(orary)?\b|\b(set_config|setseed|dblink_connect|pg_(try_)?advisory_lock\w*)\s*\(`)
	// postgresTransactionStatement matches those of them whose effect ends with the transaction.
	postgresTransactionStatement = regexp.MustCompile(`(?i)\bset\s+(local|transaction|constraints)$`)
	redisSessionCommand          = regexp.MustCompile(`(?i)\*\d+\r\n\$\d+\r\n(auth|hello|readonly|select|client\r\n\$\d+\r\n(no-\w+|reply|setname|tracking))\r\n`)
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
	if o.sessionSites[protocol] != "" || protocol == Redis && !redisSessionCommand.Match(content) || protocol == Postgres && !hasPostgresSessionStatement(content) {
		return
	}
	stack := o.program.readStack(memory, registers)
	if slices.ContainsFunc(stack.callers, databaseClientFunction.MatchString) && !slices.ContainsFunc(stack.allCallers, connectingFunction.MatchString) {
		o.sessionSites[protocol] = o.program.describeCallSite(stack.getSite())
	}
}

// hasPostgresSessionStatement reads the Query and Parse messages of the frontend protocol.
func hasPostgresSessionStatement(messages []byte) bool {
	const headerBytes = 5
	for len(messages) > headerBytes {
		end := min(max(1+int(binary.BigEndian.Uint32(messages[1:])), headerBytes), len(messages))
		text := messages[headerBytes:end]
		if messages[0] == 'P' {
			_, text, _ = bytes.Cut(text, []byte{0}) // after the statement's name
		}
		if (messages[0] == 'P' || messages[0] == 'Q') &&
			slices.ContainsFunc(postgresSessionStatement.FindAll(text, -1), func(match []byte) bool { return !postgresTransactionStatement.Match(match) }) {
			return true
		}
		messages = messages[end:]
	}
	return false
}
