// What a link carries besides hosts' messages: its raw stream, a cluster file, and operators' messages.
#include "base/error.h"
#include "cluster/cluster_file.h"
#include "host/operator_messages.h"
#include "link/framing.h"
#include "tests/fuzz/target.h"
#include "tests/wire/samples.h"

namespace harborline::fuzz {
namespace {

void to_opener(ByteView stream) {
  link::Opener opener({});
  for (std::size_t size = 0; !stream.empty(); stream = stream.subspan(size)) {
    size = std::min(stream.size(), opener.space().size());
    std::copy_n(stream.begin(), size, opener.space().begin());
    if (!opener.received(size, [](const link::Message&) {})) return;
  }
}

Bytes sealed(ByteView body) {
  link::Sealer sealer({});
  sealer.add({.body = body});
  const ByteView stream = sealer.unsent();
  return {stream.begin(), stream.end()};
}

template <class Message>
void reencode(ByteView input) {
  if (const auto message = decode<Message>(input))
    invariant(decode<Message>(encode(*message)).has_value(), "what decodes encodes again");
}

}  // namespace

std::vector<Bytes> seeds() {
  return {sealed(Bytes(10)), encode(link::Hello{}),
          host::serialize_request({1, host::ClearFlags{.reason = "mended"}}),
          host::serialize_reply({.body = SceneRecord{samples::Street(3, 1).scene()}}),
          host::serialize_reply({.body = host::StatusReply{.replicas = {{}}}})};
}

void run(ByteView input) {
  to_opener(input);
  to_opener(sealed(input));
  reencode<link::Hello>(input);
  if (const auto request = host::parse_request(input))
    invariant(host::parse_request(host::serialize_request(*request)).has_value(), "a request encodes again");
  if (const auto reply = host::parse_reply(input))
    invariant(host::parse_reply(host::serialize_reply(*reply)).has_value(), "a reply encodes again");
  bool refused = false;
  try {
    cluster::open_cluster({input.begin(), input.end()}, samples::authority().public_key());
  } catch (const Error&) {
    refused = true;
  }
  invariant(refused, "an unsigned cluster file is refused");
}

}  // namespace harborline::fuzz
