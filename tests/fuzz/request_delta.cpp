// A delta against a known request. Where the input is a request itself, its delta must also come back
// exactly.
#include "wire/request_delta.h"

#include "base/error.h"
#include "tests/fuzz/target.h"
#include "tests/wire/drive.h"

namespace harborline::fuzz {
namespace {

Bytes request_after(Duration span) { return samples::request_of(samples::Drive(20, 1).advance(span)); }

Bytes delta(ByteView base, ByteView request) {
  Bytes bytes;
  wire::write_request_delta(base, request, bytes);
  return bytes;
}

void require_exact(ByteView from, ByteView to) {
  Bytes rebuilt;
  invariant(wire::read_request_delta(from, delta(from, to), rebuilt) && std::ranges::equal(rebuilt, to),
            "a delta rebuilds its request exactly");
}

}  // namespace

std::vector<Bytes> seeds() {
  return {request_after(100ms), delta(request_after(0s), request_after(100ms)),
          delta(request_after(0s), request_after(1s))};
}

void run(ByteView input) {
  static const Bytes base = request_after(0s);
  Bytes rebuilt;
  wire::read_request_delta(base, input, rebuilt);
  Reader reader(input);
  wire::Request request;
  request.head_fields(reader);
  if (!wire::read_report(reader.rest(), request.report)) return;
  require_exact(base, input);
  require_exact(input, base);
}

}  // namespace harborline::fuzz
