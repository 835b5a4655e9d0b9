# A test of the deploy's report failed once in 64 runs

**Found by** a run of the tests on a loaded machine: `TestPythonDeployTellsUnknownStateFromValuesAndData` missed the refusal of
`Random(uuid4().int)`.

**Cause.** It was not the load. `uuid4` overwrites six bits of its draw. When they have those values already, the seed equals the draw, so
the generator was recognized, rightly renewed, and left out of the report.

**Fix.** The comparison ignores those bits, so such a generator is always renewed, and the test expects that.
`TestPythonDeployRecognizesEverySeedFromUUID4` checks 300 seeds. There is no cost.
