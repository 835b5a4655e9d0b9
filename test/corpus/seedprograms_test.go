package corpus

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// seedGrammar has the statements of generated Python programs. A program sets value, transforms it, creates
// generator from it, and moves that generator's state.
type seedGrammar struct {
	prelude                                  string
	sources, transforms, constructors, moves []string
}

var pythonSeedGrammar = seedGrammar{
	prelude: `
import copy, functools, hashlib, json, os, pickle, random, time, zlib
from os import getenv
from random import Random
CONFIGURATION = {"seed": 87654321, "started_at": time.time_ns() * 3, "nested": {"seeds": [11223344, 55667788]}}
def create(first, second=0): return Random(first)
def forward(*, keyword): return create(keyword + 1, time.time())
def derive(argument): return argument * 31 + zlib.crc32(b"name")
class Holder:
    def __init__(self, argument): self.generator = Random(argument)
    def create(self, argument): return Random(argument)
    @staticmethod
    def create_static(argument): return Random(argument)
class Derived(Holder):
    def __init__(self, unused, argument): super().__init__(argument)
holder = Holder(1)
def run_in_child(function):
    reader, writer = os.pipe()
    if os.fork() == 0:
        os.write(writer, pickle.dumps(function()))
        os._exit(0)
    os.close(writer)
    os.wait()
    with open(reader, "rb") as file: return pickle.load(file)
`,
	sources: []string{
		`value = 10**9 + 7`, `value = zlib.crc32(b"name")`, `value = int(os.environ["VALUE"]) + 1`, `value = int(os.getenv("VALUE", time.time())) * 2`,
		`value = int(os.environ.get("ABSENT", "3456789")) - 1`, `value = int(getenv("VALUE", default="1")) + 2`, `value = CONFIGURATION.get("seed") + 2`,
		`value = CONFIGURATION["nested"].get("seeds", ())[1] + 1`, "key = 'seed'\nvalue = CONFIGURATION[key] * 5",
		`value = time.time_ns() * 3`, `value = int.from_bytes(os.urandom(8), "big") + 1`, `value = int(os.getenv("ABSENT", time.time_ns())) * 3`,
		`value = CONFIGURATION.get("started_at", 5) + 1`, `value = abs(hash("text"))`, "values = [time.time_ns() * 3]\nvalue = values.pop()",
		"os.environ['LATER'] = str(time.time_ns() * 3)\nvalue = int(os.environ['LATER']) + 1", `value = run_in_child(time.time_ns) * 3`,
	},
	transforms: []string{
		`value += 12345`, `value = value ^ (value >> 3)`, `value = zlib.crc32(f"{value}/name".encode())`, "saved = value\nvalue = 0\nvalue = saved",
		"parent = Random(value)\nvalue = parent.getrandbits(60)\nparent.seed(0)", "random.seed(value)\nvalue = random.getrandbits(60)\nrandom.seed()",
		"if CONFIGURATION: unused = time.time()\nunused = None",
	},
	constructors: []string{
		`generator = Random(value)`, `generator = create(value)`, `generator = create(second=time.time(), first=value)`, `generator = forward(keyword=value)`,
		`generator = Holder(value).generator`, `generator = Derived(time.time(), value).generator`, `generator = holder.create(value)`,
		`generator = Holder.create(holder, value)`, `generator = holder.create_static(value)`, "generator = Random()\ngenerator.seed(value)",
		`generator = Random(derive(value))`, "derived = derive(value)\ngenerator = create(derived + 1)",
	},
	moves: []string{
		`generator = copy.deepcopy(generator)`, `generator = pickle.loads(pickle.dumps(generator))`, `generator.getrandbits(50_000)`,
		"state = generator.getstate()\ngenerator.seed(0)\ngenerator.setstate(state)", "state = generator.getstate()\ngenerator = Random()\ngenerator.setstate(state)",
		"state = json.dumps(generator.getstate()[1])\ngenerator = Random(1)\ngenerator.setstate((3, tuple(json.loads(state)), None))",
	},
}

func (g seedGrammar) generateProgram(source *rand.Rand) string {
	var statements []string
	addStatements := func(choices []string, count int) {
		for _, index := range source.Perm(len(choices))[:count] {
			statements = append(statements, choices[index])
		}
	}
	addStatements(g.sources, 1)
	addStatements(g.transforms, source.IntN(3))
	addStatements(g.constructors, 1)
	addStatements(g.moves, source.IntN(3))
	program := strings.Join(statements, "\n") + "\ngenerators.append(generator)"
	if source.IntN(2) == 0 {
		return "def initialize():\n    " + strings.ReplaceAll(program, "\n", "\n    ") + "\ninitialize()"
	}
	return program
}

// compareGeneratedPrograms requires that the copies of each program agree exactly if its fresh processes agree.
func compareGeneratedPrograms(t *testing.T, language *suite, grammar seedGrammar) {
	const programCount = 250
	source, programs := rand.New(rand.NewPCG(1, 2)), make([]string, programCount)
	var module strings.Builder
	module.WriteString(grammar.prelude + "generators = []\ndef handler(event, context): return [each.random() for each in generators]\n")
	for index := range programs {
		programs[index] = grammar.generateProgram(source)
		fmt.Fprintf(&module, "exec(%q, dict(globals()))\n", programs[index])
	}
	f := language.newInlineFunction(t, ".py", module.String()).withVariable("VALUE", "1122334455")
	drawValues := func(p process) []float64 { return decodeJSON[[]float64](t, p.call("0")) }
	firstFresh, secondFresh, restore := drawValues(f.boot()), drawValues(f.boot()), f.takeSnapshot()
	firstCopy, secondCopy := drawValues(restore()), drawValues(restore())
	require.Len(t, firstFresh, programCount)
	for index, program := range programs {
		if firstFresh[index] == secondFresh[index] {
			assert.Equal(t, firstFresh[index], firstCopy[index], "a constant generator was renewed:\n%s", program)
		} else {
			assert.NotEqual(t, firstCopy[index], secondCopy[index], "a variable generator repeats:\n%s", program)
		}
	}
}

func TestCopiesOfGeneratedPythonProgramsAgreeIfFreshProcessesDo(t *testing.T) {
	t.Parallel()
	compareGeneratedPrograms(t, python, pythonSeedGrammar)
}
