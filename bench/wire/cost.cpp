// The CPU time of each step on a report's way through the wire, for 40 objects up and a scene down.
#include <fmt/format.h>

#include "base/error.h"
#include "client/sealer.h"
#include "tests/wire/drive.h"
#include "wire/report_codec.h"

namespace harborline {
namespace {

constexpr int kFrames = 20'000;
constexpr int kFramesToABase = 10;

// Reports the median, which a busy machine's interruptions leave alone.
class Stopwatch {
 public:
  void time(auto step) {
    const auto start = std::chrono::steady_clock::now();
    step();
    laps_us_.push_back(
        std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start).count());
  }
  double median_us() {
    std::ranges::sort(laps_us_);
    return laps_us_.at(laps_us_.size() / 2);
  }

 private:
  std::vector<double> laps_us_;
};

void measure(std::size_t objects) {
  const wire::Credentials credentials = samples::credentials("v1");
  const wire::Contact node = samples::contact(0);
  client::Sealer vehicle(credentials.key, credentials.certificate, wire::random_number);
  wire::Responder responder(node.node, samples::key(0), samples::authority().public_key(),
                            samples::as_certified, wire::random_number);
  wire::SceneEncoder encoder("quay-1", Plane(samples::kOrigin));
  samples::Street street(objects, 1);
  samples::Drive drive(40, 1);
  std::array<std::optional<wire::DecodedFrame>, kFramesToABase> bases;

  Stopwatch send, open, quantise, delta, seal, receive;
  Bytes message, up, down;
  for (int frame = 0; frame < kFrames; ++frame) {
    std::optional<wire::DecodedFrame>& base = bases.at(frame % kFramesToABase);
    wire::Request head{.sequence = static_cast<std::uint32_t>(frame), .reads_rice = true};
    const Report report = drive.advance(100ms);
    if (base) head.acknowledged = {base->frame.head.segment, base->frame.head.number};
    message.clear(), up.clear(), down.clear();
    const Scene& scene = street.advance(100ms / kFramesToABase);
    ByteView encoded;

    send.time([&] {
      Writer writer(message);
      head.head_fields(writer);
      wire::write_report(report, message);
      vehicle.seal(node, RegionId{}, message, up);
    });
    open.time([&] {
      invariant(std::holds_alternative<const wire::Request*>(responder.open(up, {}, Instant{frame * 100ms})),
                "the report is accepted");
    });
    quantise.time([&] { encoder.push(scene); });
    delta.time([&] { encoded = encoder.fill({.acknowledged = head.acknowledged, .reads_rice = true}); });
    seal.time(
        [&] { responder.seal(vehicle.vehicle(), {.sequence = head.sequence, .scene = encoded}, down); });
    receive.time([&] {
      wire::for_each_datagram(down, [&](ByteView datagram) {
        const auto opened = vehicle.open(datagram);
        if (!opened) return;
        vehicle.keep_ticket(node.node, RegionId{}, opened->ticket);
        vehicle.keep_base(node.node, message, {});
        base = wire::decode_scene(opened->answer.scene, base ? &*base : nullptr);
      });
    });
  }
  fmt::print("| {} | {:.1f} | {:.1f} | {:.1f} | {:.1f} | {:.1f} | {:.1f} |\n", objects, open.median_us(),
             quantise.median_us(), delta.median_us(), seal.median_us(), send.median_us(),
             receive.median_us());
}

}  // namespace
}  // namespace harborline

int main() try {
  std::puts("Microseconds.\n\n| objects | node: open | quantise | delta | seal | vehicle: send | receive |");
  for (const std::size_t objects : {40, 150, 500, 1400}) harborline::measure(objects);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
