// Each input reaches a node and a client both raw and sealed with the right key, since mutation alone would
// never get past the seal. It is also read as pieces to be joined.
#include "base/error.h"
#include "client/core.h"
#include "tests/fuzz/target.h"
#include "tests/wire/samples.h"
#include "wire/reassembler.h"
#include "wire/report_codec.h"

namespace harborline::fuzz {
namespace {

struct Silence final : client::Driver {
  void send(const Endpoint& /*to*/, ByteView /*datagram*/) override {}
  std::uint64_t random() override { return 0; }  // So its run, and its first report's sequence, are zero.
};

const wire::Credentials& vehicle() {
  static const wire::Credentials credentials = samples::credentials("v1");
  return credentials;
}

Bytes sealed(const wire::Header& header, ByteView message, bool up) {
  static const wire::SharedKeys keys =
      wire::agree_as_vehicle(vehicle().key, vehicle().certificate.key, vehicle().seeds[0].key)
          .value_or(wire::SharedKeys{});
  std::uint32_t counter = 1;
  Bytes datagrams;
  wire::seal_message(
      header, message, up ? keys.send : keys.receive, counter, [] { return 0; }, datagrams);
  return datagrams;
}

void to_node(ByteView input) {
  wire::Responder responder(NodeId{}, samples::key(0), samples::authority().public_key(),
                            samples::as_certified, [] { return 0; });
  const auto open = [&](ByteView datagram) {
    const auto opened = responder.open(datagram, {}, {});
    if (const auto* request = std::get_if<const wire::Request*>(&opened))
      invariant(!fault_in((*request)->report) && (*request)->sender.vehicle == vehicle_id("v1"),
                "a request is sound");
  };
  wire::for_each_datagram(sealed(wire::CertifiedHeader{.certificate = vehicle().certificate}, input, true),
                          open);
  open(input);
  Bytes answer;
  responder.seal(vehicle_id("v1"), {.scene = input}, answer);
}

void to_client(ByteView input) {
  Silence driver;
  client::Core core(vehicle(), driver);
  core.submit({}, {}, {});
  core.on_datagram(input, {});
  wire::for_each_datagram(sealed(wire::AnswerHeader{}, input, false),
                          [&](ByteView datagram) { core.on_datagram(datagram, {}); });
  core.submit({}, {}, {});
  core.tick(Instant{100ms});
}

void to_reassembler(ByteView input) {
  wire::Reassembler reassembler;
  Bytes joined;
  Reader reader(input);
  for (wire::Piece piece; reader(piece), piece.bytes = reader.take(1 + piece.padding % 3), reader.ok();)
    reassembler.add(0, piece, joined);
}

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> all;
  for (const std::size_t objects : {0, 3, 60}) {
    Writer request(all.emplace_back());
    request(wire::RequestCover{{8, true, 20}});
    wire::Request{.acknowledged = wire::Acknowledged{}, .crop_m = 60}.head_fields(request);
    wire::write_report(samples::report(objects), all.back());

    wire::SceneEncoder encoder("quay-1", Plane(samples::kOrigin));
    encoder.push(samples::Street(objects, 1).scene());
    Writer answer(all.emplace_back());
    answer(wire::AnswerCover{wire::Ticket{}, true});
    wire::Answer{.steering = wire::Steering{RegionId{1}, 1, {samples::contact(1), samples::contact(2)}}}
        .head_fields(answer);
    const ByteView scene =
        encoder.fill({.reads_rice = objects == 3,
                      .window = objects > 3 ? std::optional(wire::Window{0, 0, 200}) : std::nullopt});
    answer.append(scene.data(), scene.size());
  }
  all.push_back(sealed(wire::CertifiedHeader{.certificate = vehicle().certificate}, all[0], true));
  all.push_back(sealed(wire::TicketedHeader{}, all[0], true));
  return all;
}

void run(ByteView input) {
  to_node(input);
  to_client(input);
  to_reassembler(input);
}

}  // namespace harborline::fuzz
