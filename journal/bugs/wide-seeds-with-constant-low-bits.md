# A variable seed with constant low 64 bits counted as constant

Found by an independent tester (a model) of Ruby's generators.

**Symptom.** `Random.new(Random.new_seed << 64 | 3)` and `Random.new(Time.now.to_i << 64 | 3)` gave 1 distinct value in 4 copies, on Ruby 3.1, 3.4 and 4.0.

**Cause.** Only a seed's low 64 bits were compared with the constants. `ContainsText`, which judges Python's seeds of unknown origin, did the same.

**Fix.** `containsInteger` also requires evidence for the upper bits. Matching only whole literals and checksums was rejected, because it would renew
`2**64`, `2**127 - 1`, `10**70`, `SEED << 64 | 3` and a checksum modulo `2**96`, which were kept. A first version took a Bignum's digits for 64 bits wide, read past them, and failed the corpus.

**Cost.** Upper bits from other arithmetic, as in `(SEED + 1) << 64`, cannot be told from variable ones by their value. They are now renewed and reported, as `SEED + 1` is in Ruby.

**Tests.** `TestWideSeedsAreJudgedInFull`, and the `random` and `constant_seeds` programs of the Ruby corpus.
