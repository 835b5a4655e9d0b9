//go:build thirdparty

package bundle

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const lambdaPackage = "com.amazonaws.services.lambda.runtime"

// lambdaDeclarations are the parts of AWS's libraries that the handlers of testdata/java use.
var lambdaDeclarations = map[string]string{
	"Context":              "public interface Context { LambdaLogger getLogger(); }",
	"RequestHandler":       "public interface RequestHandler<I, O> { O handleRequest(I input, Context context); }",
	"RequestStreamHandler": "import java.io.*; public interface RequestStreamHandler { void handleRequest(InputStream input, OutputStream output, Context context) throws IOException; }",
	"LambdaLogger":         "public interface LambdaLogger { void log(String message); void log(String message, " + lambdaPackage + ".logging.LogLevel level); }",
	"LambdaRuntime":        "public class LambdaRuntime { private static LambdaLogger logger; public static LambdaLogger getLogger() { return logger; } }",
	"logging.LogLevel":     "public enum LogLevel { DEBUG, ERROR }",
	"events.S3Event":       "public class S3Event {}",
	"events.ScheduledEvent": `public class ScheduledEvent { String type;
		public String getDetailType() { return type; } public void setDetailType(String value) { type = value; } }`,
	"events.KinesisEvent": `import java.util.*; public class KinesisEvent { List<KinesisEvent> records; KinesisEvent kinesis; Date time;
		public List<KinesisEvent> getRecords() { return records; } public void setRecords(List<KinesisEvent> value) { records = value; }
		public KinesisEvent getKinesis() { return kinesis; } public void setKinesis(KinesisEvent value) { kinesis = value; }
		public Date getApproximateArrivalTimestamp() { return time; } public void setApproximateArrivalTimestamp(Date value) { time = value; } }`,
}

// compileJavaCases returns the directory of the classes.
func compileJavaCases(t *testing.T) string {
	directory := t.TempDir()
	arguments := []string{"-d", directory, "-cp", "java/" + javaBootstrapName, "testdata/java/Cases.java", "testdata/java/TimeCases.java", "testdata/java/Driver.java"}
	for name, declaration := range lambdaDeclarations {
		qualified := lambdaPackage + "." + name
		separator := strings.LastIndexByte(qualified, '.')
		arguments = append(arguments, filepath.Join(directory, qualified[separator+1:]+".java"))
		require.NoError(t, os.WriteFile(arguments[len(arguments)-1], []byte("package "+qualified[:separator]+"; "+declaration), 0o644))
	}
	output, err := exec.CommandContext(t.Context(), "javac", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return directory
}

// runJavaCases returns the lines that testdata/java/Driver.java prints for input.
func runJavaCases(t *testing.T, classDirectory, input string, variables ...string) []string {
	command := exec.CommandContext(t.Context(), "java", "-Dfile.encoding=UTF-8", "-cp", classDirectory+":java/"+javaBootstrapName, "burst.Driver")
	command.Stdin, command.Stderr, command.Env = strings.NewReader(input), t.Output(), append(os.Environ(), variables...)
	output, err := command.Output()
	require.NoError(t, err)
	return strings.Split(strings.TrimSpace(string(output)), "\n")
}

func TestJavaBootstrap(t *testing.T) {
	t.Parallel()
	classDirectory := compileJavaCases(t)

	// The last column has what AWS's runtime client returned for the handler and the event. See journal/java-event-binding.md.
	t.Run("ResultsEqualThoseOfLambda", func(t *testing.T) {
		table, err := os.ReadFile("testdata/java/cases.tsv")
		require.NoError(t, err)
		rows, outcomes := strings.Split(strings.TrimSpace(string(table)), "\n"), runJavaCases(t, classDirectory, string(table))
		require.Len(t, outcomes, len(rows))
		for index, row := range rows {
			if expected := strings.Split(row, "\t")[2]; json.Valid([]byte(expected)) {
				assert.JSONEq(t, expected, outcomes[index], row)
			} else {
				assert.Regexp(t, "^"+expected, outcomes[index], row)
			}
		}
	})

	t.Run("RefusalsNameTheRemedy", func(t *testing.T) {
		for handler, expected := range map[string]string{
			"Cases$Shop::handleRequest": "rename one, or name only the class",
			"Cases$Plain":               `as in Cases\$Plain::handleRequest`,
			"Cases::conflict":           "setSeat.* conflict; rename one",
			"Cases::bucket":             "S3Event is not supported; take a Map",
			"Cases::returnSchedule":     "ScheduledEvent is not supported; return a Map",
		} {
			assert.Regexp(t, "^refused .*"+expected, runJavaCases(t, classDirectory, handler+"\t{}")[0])
		}
		services := t.TempDir()
		require.NoError(t, os.MkdirAll(filepath.Join(services, "META-INF/services"), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(services, "META-INF/services", lambdaPackage+".CustomPojoSerializer"), nil, 0o644))
		outcomes := runJavaCases(t, classDirectory+":"+services, "Cases::echo\t1\nCases$Both\t1")
		assert.Regexp(t, "^refused .*CustomPojoSerializer is not supported", outcomes[0])
		assert.Equal(t, "1", outcomes[1])
	})

	t.Run("LoggerFollowsLevelAndFormat", func(t *testing.T) {
		assert.Equal(t, []string{"[DEBUG] details", "[ERROR] declined", "static", "null"}, runJavaCases(t, classDirectory, "Cases::log\t{}"))
		lines := runJavaCases(t, classDirectory, "Cases::log\t{}", "AWS_LAMBDA_LOG_FORMAT=JSON", "AWS_LAMBDA_LOG_LEVEL=warn")
		require.Len(t, lines, 3)
		const start = `^\{"timestamp":"[\d-]{10}T[\d:]{8}\.\d{3}Z",`
		assert.Regexp(t, start+`"message":"declined","level":"ERROR","AWSRequestId":"order-1"}$`, lines[0])
		assert.Regexp(t, start+`"message":"static","level":"UNDEFINED",`, lines[1])
	})
}
