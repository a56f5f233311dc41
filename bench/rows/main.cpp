// What a city's rows take of a node's memory, disk and links, when every vehicle's row is full.
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <random>

#include "node/row_file.h"
#include "tests/host/row_net.h"

namespace harborline {
namespace {

constexpr int kChangesPerSecond = 3;
constexpr int kSeconds = 30;

record::Rows full_rows(std::size_t vehicles, std::mt19937_64& dice) {
  record::Rows rows;
  while (rows.size() < vehicles) {
    std::vector<record::Entry> entries;
    for (std::uint32_t serial = 200; entries.size() < record::Row::kMostClosed; ++serial)
      entries.push_back({{serial, static_cast<FlagTag>(dice())}, record::Firmness::kOpen, serial});
    rows[VehicleId{dice()}] = record::Row(entries);
  }
  return rows;
}

void measure_one_node(const record::Rows& rows, const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  node::RowFile::begin_with(folder, {}, rows);
  const std::size_t heap = mallinfo2().uordblks;
  const Instant began = read_clocks().mono;
  const node::RowFile file(folder, {});
  fmt::print("packed {:.1f} MB, on disk {:.1f} MB, in memory {:.1f} MB, read in {} ms\n",
             static_cast<double>(record::pack(rows).size()) / 1e6,
             static_cast<double>(file_size(folder / node::RowFile::kName)) / 1e6,
             static_cast<double>(mallinfo2().uordblks - heap) / 1e6, (read_clocks().mono - began) / 1ms);
}

// False if the nodes don't come to agree.
bool measure_traffic(const record::Rows& rows, std::size_t nodes, std::mt19937_64& dice) {
  host::RowNet net(nodes);
  for (std::size_t node = 1; node < nodes; ++node) {
    net.nodes[node].rows->merge(rows);
    net.nodes[node].store_rows();
  }
  fmt::print("a blank node is level after {:.1f} s\n", seconds(net.run_until_level(5min)));
  for (host::RowNet::Node& node : net.nodes) node.bytes_sent = 0;
  Duration slowest{};
  auto changed = rows.begin();
  for (int change = 0; change < kChangesPerSecond * kSeconds && changed != rows.end(); ++change, ++changed) {
    record::Row row = changed->second;
    row.merge(record::Row({{.key = {1000}, .firmness = record::Firmness::kOpen}}));
    net.nodes[dice() % nodes].exchange.add({{changed->first, row}}, {});
    const Duration taken = net.run_until_level(1min);
    slowest = std::max(slowest, taken);
    net.run_for(Duration{1s} / kChangesPerSecond - taken);
  }
  std::vector<std::size_t> sent;
  sent.reserve(nodes);
  for (const host::RowNet::Node& node : net.nodes) sent.push_back(node.bytes_sent / kSeconds);
  std::ranges::sort(sent);
  fmt::print("a change reaches all in {} steps at most. A node sends {} bytes a second, and the busiest {}\n",
             slowest / 1ms, sent[nodes / 2], sent.back());
  return net.is_level();
}

}  // namespace
}  // namespace harborline

int main(int count, char** arguments) try {
  using namespace harborline;
  std::size_t vehicles = 40'000;
  std::size_t nodes = 12;
  std::uint64_t seed = 1;
  std::filesystem::path folder;
  CLI::App app("Measures the size and the traffic of a city's rows");
  app.add_option("--vehicles", vehicles);
  app.add_option("--nodes", nodes)->check(CLI::Range(2, 1000));
  app.add_option("--seed", seed);
  app.add_option("--folder", folder, "Where to write a file of rows")->required();
  CLI11_PARSE(app, count, arguments);
  std::mt19937_64 dice(seed);
  const record::Rows rows = full_rows(vehicles, dice);
  measure_one_node(rows, folder);
  return measure_traffic(rows, nodes, dice) ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
