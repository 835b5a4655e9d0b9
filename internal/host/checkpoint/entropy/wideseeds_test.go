package entropy

import (
	"crypto/sha1"
	"crypto/sha256"
	"math/big"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWideSeedsAreJudgedInFull(t *testing.T) {
	const firstLiteral, secondLiteral = "0x9e3779b97f4a7c15f39c0000000000000003", "0xc2b2ae3d27d4eb4f16560000000000000003"
	constants := NewConstants(t.TempDir(), map[string]string{"NAME": "name", "SEEDS": "1 20240131 " + firstLiteral + " " + secondLiteral})
	shiftAndAdd := func(value *big.Int, shift uint, addend int64) string {
		return new(big.Int).Add(new(big.Int).Lsh(value, shift), big.NewInt(addend)).String()
	}
	sha1Sum, sha256Sum := sha1.Sum([]byte("name")), sha256.Sum256([]byte("name"))
	constantValues := []*big.Int{
		big.NewInt(1), big.NewInt(20240131), big.NewInt(5<<32 | 20240131), new(big.Int).Exp(big.NewInt(10), big.NewInt(70), nil),
		new(big.Int).SetBytes(sha1Sum[:]), new(big.Int).SetBytes(sha256Sum[:]),
	}
	entropy := sha256.Sum256([]byte("absent from the settings"))
	variableValues := []*big.Int{big.NewInt(31337), big.NewInt(1_799_479_229), new(big.Int).SetBytes(entropy[:16])}
	for _, shift := range []uint{64, 65, 100, 128, 400} {
		for _, addend := range []int64{-1, 0, 3, 20240131} {
			for _, value := range constantValues {
				assert.True(t, constants.ContainsText(shiftAndAdd(value, shift, addend)), "(%v << %d) + %d", value, shift, addend)
			}
			for _, value := range variableValues {
				assert.False(t, constants.ContainsText(shiftAndAdd(value, shift, addend)), "(%v << %d) + %d", value, shift, addend)
			}
		}
	}
	for _, seed := range []string{firstLiteral, secondLiteral, "-" + firstLiteral} {
		assert.True(t, constants.ContainsText(seed), seed)
	}
	for _, sum := range [][]byte{sha1Sum[:], sha256Sum[:], sha256Sum[20:]} {
		assert.True(t, constants.ContainsText(new(big.Int).SetBytes(sum).String()), "%x", sum)
		assert.False(t, constants.ContainsText(new(big.Int).SetBytes(append(entropy[:8:8], sum...)).String()), "entropy before %x", sum)
	}
}
