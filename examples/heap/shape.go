// Package heap holds benchmark functions that keep their state as ordinary objects, in several shapes.
//
// Every shape stores numbered records. A record has an amount and one or more digests, which depend only
// on the seed and its index. An event's key selects some records, the handler follows pointers to them,
// and the answer is the CRC-32 of one line "DIGEST CENTS\n" for each of their digests. A checker can
// therefore compute any answer without holding the state.
package heap

import (
	"crypto/sha256"
	"embed"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
)

// Scripts has the package of all Python shapes in "python", and that of all Node.js shapes in "nodejs".
//
//go:embed python/*.py nodejs/*.js
var Scripts embed.FS

// Shape is one function. Its name is also that of its script's module.
type Shape struct {
	Name, Runtime string
	// recordsPerMB gives a snapshot of about the requested size.
	recordsPerMB  int
	digestCount   int
	selectIndexes func(r records, key uint64) []int
	// build is set for the shapes that are written in Go.
	build func(r records) readFunc
}

// Shapes lists every shape.
var Shapes = []Shape{
	{"inventory", "python", 1700, 1, selectScattered(8), nil},
	{"loyalty", "nodejs", 1350, 3, selectScattered(5), nil},
	{"cards", "provided", 1500, cardChargeCount, selectScattered(cardsPerEvent), buildCards},
	{"venues", "python", 1500, 1, selectScattered(6), nil},
	{"receipts", "nodejs", 1700, 2, selectScattered(4), nil},
	{"referrals", "provided", 3500, 1, selectWalk, buildReferrals},
	{"orders", "python", 2700, 3, selectScattered(8), nil},
	{"prices", "nodejs", 4000, 1, selectRange, nil},
	{"statements", "provided", 2000, statementEntryCount, selectScattered(statementsPerEvent), buildStatements},
	{"postcodes", "python", 1500, 1, selectScattered(7), nil},
	{"baskets", "nodejs", 2500, 2, selectScattered(5), nil},
	{"vouchers", "provided", 1700, 1, selectScattered(vouchersPerEvent), buildVouchers},
	{"catalog", "python", 1400, 1, selectCheapestMatches, nil},
	{"reviews", "nodejs", 1300, 3, selectCheapestMatches, nil},
	{"trades", "provided", 1200, tradeEntryCount, selectCheapestMatches, buildTrades},
}

// CountRecords returns the value of RECORD_COUNT for stateMB.
func (s Shape) CountRecords(stateMB int) int { return s.recordsPerMB * stateMB }

// ComputeChecksum returns the checksum of the answer to key.
func (s Shape) ComputeChecksum(seed uint64, stateMB int, key uint64) uint32 {
	r, hash := records{seed, s.CountRecords(stateMB)}, crc32.NewIEEE()
	for _, index := range s.selectIndexes(r, key) {
		for number := range s.digestCount {
			_, _ = fmt.Fprintln(hash, r.computeDigest(index, number), computeCents(index))
		}
	}
	return hash.Sum32()
}

type records struct {
	seed  uint64
	count int
}

func (r records) computeDigest(index, number int) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d:%d:%d", r.seed, index, number))
	return hex.EncodeToString(digest[:])
}

func computeCents(index int) int { return 1000 + index%9000 }

func (r records) selectIndex(key uint64, step int) int {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d:%d", key, step))
	return int(binary.BigEndian.Uint64(digest[:])>>16) % r.count
}

func selectScattered(count int) func(records, uint64) []int {
	return func(r records, key uint64) (indexes []int) {
		for step := range count {
			indexes = append(indexes, r.selectIndex(key, step))
		}
		return indexes
	}
}

func selectRange(r records, key uint64) (indexes []int) {
	const rangeLength = 40
	for index := r.selectIndex(key, 0); index < r.count && len(indexes) < rangeLength; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

func selectWalk(r records, key uint64) []int {
	indexes := []int{r.selectIndex(key, 0)}
	for step := range walkLength - 1 {
		indexes = append(indexes, r.getNeighbor(indexes[step], step%neighborCount))
	}
	return indexes
}
