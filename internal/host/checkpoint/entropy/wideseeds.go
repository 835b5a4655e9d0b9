package entropy

import "math/big"

const wordBitCount = 64

// addWideValue records the upper bits of a nonnegative literal or checksum.
func (c *Constants) addWideValue(value *big.Int) {
	if value.BitLen() <= wordBitCount || max(len(c.wideValues), len(c.upperWords)) >= maxValueCount {
		return
	}
	c.wideValues[getLowBits(value)] = value
	for _, word := range value.Bits()[1:] {
		c.upperWords[uint64(word)] = true
	}
}

// containsInteger is containsNumber for a seed of any width. See journal/wide-seeds-with-constant-low-bits.md.
func (c *Constants) containsInteger(seed *big.Int) bool {
	if hasConstantLowBits := c.containsNumber(getLowBits(seed)); !hasConstantLowBits || seed.BitLen() <= wordBitCount {
		return hasConstantLowBits
	}
	c.loadOnce.Do(c.load)
	magnitude := new(big.Int).Abs(seed)
	if value := c.wideValues[getLowBits(magnitude)]; value != nil && int(new(big.Int).Xor(value, magnitude).TrailingZeroBits()) >= magnitude.BitLen() {
		return true // value modulo a power of 2
	}
	upperBits := new(big.Int).Rsh(magnitude, wordBitCount)
	// Subtracting a constant, as in 2**127 - 1, borrows from the upper bits.
	minuend := new(big.Int).Add(upperBits, big.NewInt(int64(magnitude.Bit(wordBitCount-1))))
	return c.containsFields(upperBits) || c.containsFields(minuend) || c.containsFields(removeOddPowers(minuend))
}

// containsFields reports whether value consists of zero bits and of constants in fields of 32 or 64 bits.
func (c *Constants) containsFields(value *big.Int) bool {
	words := append(append([]big.Word{}, value.Bits()...), 0)
	// isConstantFrom[offset] is the result for value >> offset.
	isConstantFrom := make([]bool, value.BitLen()+wordBitCount)
	for offset := len(isConstantFrom) - 1; offset >= 0; offset-- {
		if offset >= value.BitLen() {
			isConstantFrom[offset] = true
			continue
		}
		index, shift := offset/wordBitCount, offset%wordBitCount
		field := uint64(words[index]>>shift | words[index+1]<<(wordBitCount-shift))
		isConstantFrom[offset] = isConstantFrom[offset+1] && field&1 == 0 ||
			isConstantFrom[offset+wordBitCount/2] && c.containsNumber(uint64(uint32(field))) ||
			isConstantFrom[offset+wordBitCount] && (c.containsNumber(field) || c.upperWords[field])
	}
	return isConstantFrom[0]
}

// removeOddPowers divides a positive value by the odd part of a power such as 10**70, whose base is below smallSeedLimit.
func removeOddPowers(value *big.Int) *big.Int {
	const minExponent = 10 // with a smaller one, the power's low 64 bits are not 0
	for base := int64(3); base < smallSeedLimit/2; base += 2 {
		divisor, quotient, exponent := big.NewInt(base), value, 0
		for ; new(big.Int).Rem(quotient, divisor).Sign() == 0; exponent++ {
			quotient = new(big.Int).Quo(quotient, divisor)
		}
		if exponent >= minExponent {
			value = quotient
		}
	}
	return value
}
