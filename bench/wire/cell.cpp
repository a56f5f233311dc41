// The protocol alone on many kinds of radio, in simulated time, so that a busy machine changes nothing.
//
//   wire_cell_bench [SEED]
#include "tests/client/cell.h"

#include <future>

namespace harborline::client {
namespace {

std::string row_of(const Radio& radio, std::uint64_t seed, std::size_t objects) {
  Cell cell(radio, 40, objects, {}, seed);
  cell.run(15s);
  const Cell::Score score = cell.run(60s);
  return fmt::format(
      "| {} | {:.1f}% | {} | {} | {:.0f}, {} | {} | {:.2f}% | {:.0f} | {:.0f}, {:.0f} | {:.2f}, {:.2f} | "
      "{:.1f}% |\n",
      radio.round_trip / 1ms, 100 * radio.loss, radio.burst / 1ms, radio.jitter / 1ms,
      radio.cell_bytes_per_s / 1000, radio.cell_queue / 1ms, objects, 100 * score.fresh,
      1000 * seconds(score.p99), score.bytes[0], score.bytes[1], score.datagrams[0], score.datagrams[1],
      100 * score.resends);
}

void measure_all(std::uint64_t seed) {
  std::deque<std::future<std::string>> rows;
  const auto print_down_to = [&](std::size_t left) {
    for (; rows.size() > left; rows.pop_front()) fmt::print("{}", rows.front().get());
  };
  const auto measure = [&](const Radio& radio, std::size_t objects = 200) {
    rows.push_back(std::async(std::launch::async, row_of, radio, seed, objects));
    print_down_to(6);
  };
  std::puts(
      "| round trip | loss | burst | jitter | cell's KB/s, queue | objects | fresh | p99 | bytes up, down | "
      "datagrams | resends |");
  for (const double loss : {0.0, 0.01, 0.04, 0.1}) measure({loss, 50ms});
  for (const double loss : {0.01, 0.05}) measure({loss, 80ms});
  measure({0.04, 50ms}, 1400);
  for (const Duration burst : {3ms, 10ms, 30ms, 100ms}) measure({0.04, 50ms, burst});
  measure({0.05, 80ms, 10ms});
  for (const Duration jitter : {5ms, 20ms}) measure({0.04, 50ms, {}, jitter});
  measure({0.05, 80ms, {}, 15ms});
  for (const double loss : {0.0, 0.1, 0.2}) measure({loss, 50ms, {}, 10ms});
  measure({0.04, 50ms, 10ms, 10ms});
  for (const double loss : {0.0, 0.04}) {
    for (const double rate : {180e3, 220e3, 280e3, 400e3}) {
      for (const Duration queue : {15ms, 60ms, 300ms}) measure({loss, 50ms, {}, {}, rate, queue});
    }
  }
  print_down_to(0);
}

}  // namespace
}  // namespace harborline::client

int main(int argc, char** argv) try {
  harborline::client::measure_all(argc > 1 ? std::stoull(argv[1]) : 1);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
