# Java's copies renewed a negative seed from a setting

Found by a developer (a model) who ran the README's advice to pass a seed with `--env`.

**Symptom.** With `--env V=-5025562857975149833`, `new Random(Long.parseLong(System.getenv("V")))` gave four values in four copies. The deploy named the generator. Go and Ruby kept that seed.

**Cause.** Literals are collected without their sign. `containsNumber` tries both signs of a seed, but Java's seed cannot be read, so its state is compared with a list, which had only the magnitude.

**Fix.** A literal after a minus sign is collected with both signs. Negating every literal would halve the distance by which initialization may advance a constant generator.

**Cost.** That distance shrinks in proportion to the added literals.

**Test.** `TestJavaCopiesKeepANegativeSeedFromTheEnvironment` fails without the fix.
