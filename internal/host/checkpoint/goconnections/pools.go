// Package goconnections finds the connections that are idle in the pools of a stopped Go program. A pool whose
// fields are not as expected has none. See journal/idle-go-connections.md.
package goconnections

import (
	"encoding/binary"
	"reflect"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
)

// pgxPingDelay is the idle time after which pgx checks a connection before it uses it.
const pgxPingDelay = time.Second

// unusedHTTP2Delay is the age below which net/http keeps a closed HTTP/2 connection without requests, and fails the next request with it.
const unusedHTTP2Delay = 5 * time.Second

// maxCandidateCount bounds the memory and the time of the search for one kind of pool.
const maxCandidateCount = 1 << 16

// Idle is a connection that its client replaces without an error once it is closed.
type Idle struct {
	Descriptor uint64
	// Protocol is empty for HTTP.
	Protocol entropy.Protocol
	// HasReader is set if a goroutine discards the connection at its end of file. A request before that may fail.
	HasReader bool
	// CheckDelay is the time for which the client may still use the connection without checking it.
	CheckDelay time.Duration
	// IsInHandshake is set for a connection that is not idle yet. net/http finishes a dial that no request awaits any more.
	IsInHandshake bool
}

// poolKind describes a struct that lists idle connections.
type poolKind struct {
	// anchorField is a field of an interface type, by whose method table instances are found. If it is empty, they
	// are found through the interface values that hold them.
	anchorField string
	// listIdle also gets memory that is no instance, or a freed one.
	listIdle func(pool value) []Idle
}

// poolKinds are keyed by the name of their type.
var poolKinds = map[string]poolKind{
	"http.persistConn":     {"conn", listHTTP1},
	"http.http2ClientConn": {"tconn", listHTTP2},
	"sql.DB":               {"connector", listSQL},
	"pool.ConnPool":        {"", listRedis},
	"puddle.Pool[*github.com/jackc/pgx/v5/pgxpool.connResource]": {"baseAcquireCtx", listPgxpool},
}

// FindIdle returns the idle connections of process, which runs program.
func FindIdle(process entropy.StoppedProcess, program *entropy.GoProgram) (connections []Idle) {
	h := &heap{memory: process.Memory, typesAddress: program.Types.Address, fields: map[uint64]map[string]field{}}
	types := findPoolTypes(h, program.Types)
	typesByTable, candidates := map[uint64][]uint64{}, map[uint64]map[uint64]bool{}
	process.ScanWords(entropy.Span{Length: 1 << 63}, 2, func(address uint64, words []uint64) {
		table := words[0]
		if table-program.Constants.Address >= program.Constants.Length || table%8 != 0 {
			return
		}
		matchingTypes, isKnown := typesByTable[table]
		if !isKnown {
			interfaceType, targetType := h.readWord(table), h.readWord(h.readWord(table+8)+elementOffset)
			for poolType, kind := range types {
				if anchor := h.findField(poolType, kind.anchorField); kind.anchorField == "" && targetType == poolType || interfaceType != 0 && anchor.typeAddress == interfaceType {
					matchingTypes = append(matchingTypes, poolType)
				}
			}
			if len(typesByTable) < maxCandidateCount {
				typesByTable[table] = matchingTypes
			}
		}
		for _, poolType := range matchingTypes {
			instance := words[1]
			if anchorField := types[poolType].anchorField; anchorField != "" {
				instance = address - h.findField(poolType, anchorField).offset
			}
			if candidates[poolType] == nil {
				candidates[poolType] = map[uint64]bool{}
			}
			if !candidates[poolType][instance] && len(candidates[poolType]) < maxCandidateCount {
				candidates[poolType][instance] = true
				for _, idle := range types[poolType].listIdle(value{h, instance, poolType}) {
					if !slices.Contains(connections, idle) && len(connections) < maxElementCount {
						connections = append(connections, idle)
					}
				}
			}
		}
	})
	return connections
}

// findPoolTypes returns the kinds of pool that the program links, by the address of their type.
func findPoolTypes(h *heap, descriptors entropy.Span) map[uint64]poolKind {
	const blockBytes = 1 << 20
	types, block := map[uint64]poolKind{}, make([]byte, blockBytes+typeBytes)
	for start := uint64(0); start < descriptors.Length; start += blockBytes {
		byteCount, _ := h.memory.ReadAt(block, int64(descriptors.Address+start)) // the last block is short
		for offset := 0; offset < min(blockBytes, byteCount-typeBytes); offset += 8 {
			if address := descriptors.Address + start + uint64(offset); reflect.Kind(block[offset+kindOffset]) == reflect.Struct {
				if kind, isPool := poolKinds[h.readTypeName(address)]; isPool {
					types[address] = kind
				}
			}
		}
	}
	return types
}

// describeConnection returns idle with the descriptor of a net.Conn, or nothing unless that is an open TCP or TLS connection.
func describeConnection(connection value, idle Idle) []Idle {
	if isTLS(connection) {
		connection = connection.selectField("conn")
	}
	descriptor := connection.selectField("conn.fd.pfd.Sysfd")
	if idle.Descriptor = descriptor.getWord(); !connection.hasTarget("net.TCPConn") || !descriptor.exists() || int64(idle.Descriptor) < 0 {
		return nil
	}
	return []Idle{idle}
}

func (v value) hasTarget(typeName string) bool {
	target := v.dereference()
	return target.exists() && v.readTypeName(target.typeAddress) == typeName
}

func isTLS(connection value) bool { return connection.hasTarget("tls.Conn") }

// isInHandshake reports a persistConn for HTTPS that still has its bare connection. The scheme also tells it from other memory.
func isInHandshake(connection value) bool {
	const expectedScheme = "https"
	scheme := connection.selectField("cacheKey.scheme")
	if !scheme.exists() || connection.readWord(scheme.address+8) != uint64(len(expectedScheme)) || isTLS(connection.selectField("conn")) {
		return false
	}
	text := binary.LittleEndian.AppendUint64(nil, connection.readWord(connection.readWord(scheme.address)))
	return string(text[:len(expectedScheme)]) == expectedScheme
}

// listHTTP1 looks for a persistConn in its Transport's list of idle ones.
func listHTTP1(connection value) []Idle {
	if isInHandshake(connection) {
		return describeConnection(connection.selectField("conn"), Idle{IsInHandshake: true})
	}
	list := connection.selectField("t.idleLRU.ll")
	element := list.selectField("root")
	for range min(list.selectField("len").getWord(), maxElementCount) {
		if element = element.selectField("next"); element.selectField("Value").dereference() == connection {
			return describeConnection(connection.selectField("conn"), Idle{HasReader: true})
		}
	}
	return nil
}

func listHTTP2(connection value) []Idle {
	writeError, streams := connection.selectField("werr"), connection.selectField("streams")
	// The writer is a struct that ends in a pointer to werr. An http.ClientConn, which has no pool, sets the hook.
	writer := connection.readWord(connection.selectField("bw.wr").address + 8)
	isInstance := writeError.exists() && streams.exists() && slices.ContainsFunc([]uint64{24, 40}, func(offset uint64) bool {
		return connection.readWord(writer+offset) == writeError.address
	})
	streamCount := connection.readWord(streams.getWord()) // the first word of a map
	if !isInstance || streamCount > 0 || slices.ContainsFunc([]string{"streamsReserved", "pendingRequests", "internalStateHook"}, func(name string) bool {
		return connection.selectField(name).getWord() != 0
	}) {
		return nil
	}
	idle := Idle{HasReader: true}
	if isUsed := connection.selectField("atomicReused"); isUsed.exists() && uint32(isUsed.getWord()) == 0 {
		idle.CheckDelay = unusedHTTP2Delay
	}
	return describeConnection(connection.selectField("tconn"), idle)
}

// listSQL relies on pgx, which checks a connection at checkout. lib/pq does not, and database/sql repeats neither Ping nor Conn.
func listSQL(database value) (connections []Idle) {
	for _, free := range database.selectField("freeConn").listElements() {
		switch driver := free.selectField("ci"); {
		case free.selectField("db").getWord() != database.address:
			return nil
		case driver.hasTarget("stdlib.Conn") && driver.selectField("lastResetSessionTime").exists():
			connections = append(connections, describeConnection(driver.selectField("conn.pgConn.conn"), Idle{Protocol: entropy.Postgres, CheckDelay: pgxPingDelay})...)
		}
	}
	return connections
}

func listPgxpool(pool value) (connections []Idle) {
	for _, resource := range append(pool.selectField("idleResources.old.arr").listElements(), pool.selectField("idleResources.new.arr").listElements()...) {
		if resource.selectField("pool").getWord() != pool.address {
			return nil
		}
		connections = append(connections, describeConnection(resource.selectField("value.conn.pgConn.conn"), Idle{Protocol: entropy.Postgres, CheckDelay: pgxPingDelay})...)
	}
	return connections
}

// listRedis relies on go-redis, which checks a connection at checkout unless it has TLS.
func listRedis(pool value) (connections []Idle) {
	for _, idle := range pool.selectField("idleConns").listElements() {
		connection := idle.selectField("netConn")
		if !connection.exists() { // since version 9.15
			connection = idle.selectField("netConnAtomic.v.conn")
		}
		if !pool.selectField("cfg").exists() || isTLS(connection) { // version 8 has no cfg, and no check
			return nil
		}
		connections = append(connections, describeConnection(connection, Idle{Protocol: entropy.Redis})...)
	}
	return connections
}
