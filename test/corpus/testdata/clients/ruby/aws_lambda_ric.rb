# A stand-in for AWS's Ruby client, with its file name, its timeout and its parsing of the result's URL.
# The result of an invocation is its request ID.

require "json"
require "net/http"

base = URI("http://#{ENV.fetch("AWS_LAMBDA_RUNTIME_API")}/2018-06-01/runtime/invocation")
loop do
  event = Net::HTTP.start(base.host, base.port, read_timeout: 1_000_000) { |http| http.get("#{base.path}/next") }
  request_id = event["Lambda-Runtime-Aws-Request-Id"]
  Net::HTTP.post(URI("#{base}/#{request_id}/response"), JSON.generate(request_id), "Content-Type" => "application/json")
end
