// Plays a recording through any release's client library, one client for each vehicle, over an emulated radio
// to real nodes on this machine. It needs the right to make a network namespace. bench/radio.py runs it.
#include <arpa/inet.h>
#include <dlfcn.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <map>
#include <thread>

#include "base/error.h"
#include "bindings/harborline/client.h"
#include "records/report_reader.h"
#include "src/program/cli/client_options.h"
#include "wire/datagram.h"

namespace harborline {
namespace {

using client::Air;

struct Options {
  std::string library;
  std::string keys;
  std::string reports;
  std::vector<std::uint16_t> ports;
  client::FleetOptions fleet;
  double warm_up_s = 0;
};

// What was put on the air, each way.
struct Load {
  std::array<std::atomic<std::uint64_t>, 2> bytes;
  std::array<std::atomic<std::uint64_t>, 2> datagrams;
};

sockaddr_in loopback(std::uint16_t port) { return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}}; }

// Moves this process to a network of its own, where the nodes' ports lead to the nodes only through the air.
class Relay {
 public:
  Relay(const Options& options, std::size_t vehicles) : air_(options.fleet.radio, wire::random_number()) {
    while (outer_.size() < vehicles) outer_.push_back(open(0));
    if (unshare(CLONE_NEWNET) != 0 || std::system("ip link set lo up") != 0)
      throw Error("can't make a network");
    for (const std::uint16_t port : options.ports) {
      inner_[port] = open(port);
      port_of_[inner_[port]] = port;
    }
  }

  [[noreturn]] void run(Load& load) {
    while (true) {
      const Instant now = BootClock::now();
      for (; !flying_.empty() && flying_.begin()->first <= now; flying_.erase(flying_.begin())) {
        const auto& [socket, to, bytes] = flying_.begin()->second;
        sendto(socket, bytes.data(), bytes.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
      }
      const Duration idle = flying_.empty() ? 100ms : std::min<Duration>(flying_.begin()->first - now, 100ms);
      const timespec limit{0, idle.count() * 1000};
      std::array<epoll_event, 64> events{};
      const int count = epoll_pwait2(set_, events.data(), events.size(), &limit, nullptr);
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) take(event.data.fd, load);
    }
  }

 private:
  struct Vehicle {
    int socket = 0;
    Air::Fades fades;
  };

  int open(std::uint16_t port) const {
    const int socket = ::socket(AF_INET, SOCK_DGRAM, 0);
    const sockaddr_in address = loopback(port);
    const int room = 8 << 20;
    setsockopt(socket, SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room);
    if (bind(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
      throw Error("can't bind");
    epoll_event event{EPOLLIN, {.fd = socket}};
    epoll_ctl(set_, EPOLL_CTL_ADD, socket, &event);
    return socket;
  }

  void take(int socket, Load& load) {
    wire::OpenBuffer buffer;
    sockaddr_in from{};
    socklen_t length = sizeof from;
    for (ssize_t size = 0; (size = recvfrom(socket, buffer.data(), buffer.size(), MSG_DONTWAIT,
                                            reinterpret_cast<sockaddr*>(&from), &length)) > 0;) {
      const std::uint16_t sender = ntohs(from.sin_port);
      const std::uint16_t receiver = port_of_.at(socket);
      const Air::Way way = inner_.contains(receiver) ? Air::kUp : Air::kDown;
      const auto [vehicle, is_new] = vehicles_.try_emplace(way == Air::kUp ? sender : receiver);
      if (is_new) port_of_[vehicle->second.socket = outer_.at(vehicles_.size() - 1)] = sender;
      load.bytes.at(way) += size;
      ++load.datagrams.at(way);
      if (const auto lands = air_.carry(way, size, vehicle->second.fades, BootClock::now())) {
        flying_.insert({*lands,
                        {way == Air::kUp ? vehicle->second.socket : inner_.at(sender), loopback(receiver),
                         Bytes(buffer.begin(), buffer.begin() + size)}});
      }
    }
  }

  Air air_;
  int set_ = epoll_create1(0);
  std::vector<int> outer_;
  std::map<std::uint16_t, int> inner_;
  std::map<int, std::uint16_t> port_of_;  // Whom each socket stands for.
  std::map<std::uint16_t, Vehicle> vehicles_;
  std::multimap<Instant, std::tuple<int, sockaddr_in, Bytes>> flying_;
};

struct Library {
  explicit Library(const std::string& path) : handle(dlopen(path.c_str(), RTLD_NOW)) {
    if (handle == nullptr) throw Error("can't load {}", path);
  }
  template <class Function>
  Function* find(const char* name) const {
    return reinterpret_cast<Function*>(dlsym(handle, name));
  }

  void* handle;
  decltype(hl_submit)* submit = find<decltype(hl_submit)>("hl_submit");
  decltype(hl_read)* read = find<decltype(hl_read)>("hl_read");
  decltype(hl_age)* age = find<decltype(hl_age)>("hl_age");
  decltype(hl_stale)* stale = find<decltype(hl_stale)>("hl_stale");
  decltype(hl_free)* free = find<decltype(hl_free)>("hl_free");
};

struct Player {
  void submit(const Library& library, const Report& report) const {
    std::vector<hl_detection> objects;
    objects.reserve(report.objects.size());
    for (const Detection& one : report.objects) {
      const Vec2 velocity = one.velocity.value_or(Vec2{});
      objects.push_back({one.id.has_value(), one.velocity.has_value(), one.heading_deg.has_value(),
                         one.id.value_or(0), raw(one.kind), one.offset.x, one.offset.y, velocity.x,
                         velocity.y, one.heading_deg.value_or(0), one.size.length, one.size.width,
                         one.size.height, one.sigma_m, one.confidence});
    }
    const hl_report given{unix_seconds(report.measured + shift),
                          report.position.lat,
                          report.position.lon,
                          report.heading_deg,
                          report.speed_mps,
                          report.sigma_m,
                          report.size.length,
                          report.size.width,
                          report.size.height,
                          report.range_m,
                          report.fov_deg,
                          objects.data(),
                          objects.size()};
    library.submit(client, &given);
  }

  // It waits for scenes whenever it has no report to send.
  void play(const Library& library, WallTime counts_from) {
    const auto read_until = [&](WallTime end) {
      while (const hl_scene* scene = library.read(client, seconds(end - read_clocks().wall))) {
        const double age_s = library.age(scene);
        if (!library.stale(scene) && !scene->degraded &&
            read_clocks().wall - from_seconds(age_s) >= counts_from)
          fresh_ages_s.push_back(age_s);
        library.free(scene);
      }
    };
    for (const Report& report : reports) {
      read_until(report.measured + shift);
      counted += read_clocks().wall >= counts_from ? 1 : 0;
      submit(library, report);
    }
    read_until(read_clocks().wall + kDeadline);
  }

  std::vector<Report> reports;
  hl_client* client = nullptr;
  Duration shift{};
  std::size_t counted = 0;
  std::vector<double> fresh_ages_s;
};

// Seconds of CPU, and wakes.
std::array<double, 2> usage() {
  rusage used{};
  getrusage(RUSAGE_SELF, &used);
  return {static_cast<double>(std::clock()) / CLOCKS_PER_SEC, static_cast<double>(used.ru_nvcsw)};
}

void measure(const Options& options) {
  std::map<std::string, Player> players;
  WallTime first = WallTime::max();
  RecordedReport line;
  for (records::ReportReader reader(options.reports); reader.next(line);) {
    players[line.vehicle].reports.push_back(line.report);
    first = std::min(first, line.report.measured);
  }
  Load& load =
      *new (mmap(nullptr, sizeof(Load), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Load{};
  Relay relay(options, players.size());
  if (fork() == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    relay.run(load);
  }

  const Library library(options.library);
  for (auto& [name, player] : players) {
    player.client =
        library.find<decltype(hl_open)>("hl_open")(fmt::format("{}/{}.key", options.keys, name).c_str());
    if (player.client == nullptr) throw Error("can't open a client for {}", name);
    if (auto* crop = library.find<decltype(hl_crop)>("hl_crop")) crop(player.client, options.fleet.crop_m);
    if (auto* limit = library.find<decltype(hl_limit_rate)>("hl_limit_rate");
        limit != nullptr && options.fleet.scene_interval > 0s)
      limit(player.client, 1 / seconds(options.fleet.scene_interval));
  }
  const WallTime start = read_clocks().wall + 200ms;
  const WallTime counts_from = start + from_seconds(options.warm_up_s);
  std::vector<std::jthread> threads;
  for (auto& named : players) {
    Player& player = named.second;
    player.shift = start - first;
    threads.emplace_back([&] { player.play(library, counts_from); });
  }
  std::this_thread::sleep_until(counts_from);
  for (const Air::Way way : {Air::kUp, Air::kDown}) load.bytes.at(way) = load.datagrams.at(way) = 0;
  const auto before = usage();
  threads.clear();
  const auto after = usage();

  std::vector<double> ages_s;
  std::size_t reports = 0;
  for (const auto& [name, player] : players) {
    reports += player.counted;
    ages_s.insert(ages_s.end(), player.fresh_ages_s.begin(), player.fresh_ages_s.end());
  }
  const auto each = [&](auto sum) { return static_cast<double>(sum) / static_cast<double>(reports); };
  const double fresh = each(ages_s.size());
  std::ranges::sort(ages_s);
  ages_s.resize(reports, INFINITY);
  fmt::print("{:.2f}% | {:.0f} | {:.0f}, {:.0f} | {:.2f}, {:.2f} | {:.0f} | {:.1f} |\n", 100 * fresh,
             1000 * ages_s.at(reports * 99 / 100), each(load.bytes[0].load()), each(load.bytes[1].load()),
             each(load.datagrams[0].load()), each(load.datagrams[1].load()), 1e6 * each(after[0] - before[0]),
             each(after[1] - before[1]));
}

}  // namespace
}  // namespace harborline

int main(int argc, char** argv) try {
  using namespace harborline;
  Options options;
  client::Radio& radio = options.fleet.radio;
  CLI::App app;
  app.add_option("--library", options.library)->required();
  app.add_option("--keys", options.keys, "The folder of the vehicles' credentials")->required();
  app.add_option("--reports", options.reports)->required();
  app.add_option("--ports", options.ports, "The nodes'")->required();
  app.add_option("--warm-up", options.warm_up_s);
  app.add_option("--cell-bytes-per-s", radio.cell_bytes_per_s);
  app.add_option_function<int>("--cell-queue-ms", [&](int ms) { radio.cell_queue = ms * 1ms; });
  cli::add_client_options(app, options.fleet);
  CLI11_PARSE(app, argc, argv);
  measure(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
