#include "client/client.h"

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>

#include "base/error.h"
#include "client/core.h"
#include "client/frame_file.h"
#include "client/udp_socket.h"

namespace harborline::client {
namespace {

// Shorter than any wait for an answer, so the thread learns of a new report's deadline before it is due.
constexpr Duration kLongestSleep = 25ms;
// After this, a leader that was deposed before the client started marks all its scenes degraded.
constexpr Duration kLongestLease = 300ms;

PlacedObject place_object(const SceneObject& object, const Plane& plane) {
  const float north_heading_deg = plane.north_heading_deg(object.position);
  return {.id = object.id,
          .kind = object.kind,
          .status = object.status,
          .witnesses = object.witnesses,
          .position = plane.to_lat_lon(object.position),
          .velocity = turned_clockwise(object.velocity, -north_heading_deg),
          .heading_deg = std::fmod(object.heading_deg - north_heading_deg + 360, 360.0F),
          .size = object.size,
          .existence = object.existence,
          .age_s = object.age_s,
          .sigma_m = object.sigma_m};
}

PlacedScene place_scene(const Delivered& delivered, const Plane& plane) {
  const wire::HeldFrame& held = *delivered.held;
  const Scene scene = wire::scene_of(held.frame);
  PlacedScene placed{.segment = held.setting.segment_name,
                     .frame = scene.frame,
                     .time = scene.time,
                     .degraded = scene.degraded,
                     .truncated = scene.truncated,
                     .freshness = delivered.freshness};
  placed.objects.reserve(scene.objects.size());
  for (const SceneObject& object : scene.objects) placed.objects.push_back(place_object(object, plane));
  return placed;
}

}  // namespace

Duration PlacedScene::age() const { return BootClock::now() - freshness.due; }
bool PlacedScene::stale() const { return freshness.stale(BootClock::now()); }

class Client::Connection final : Driver {
 public:
  Connection(const wire::Credentials& credentials, std::unique_ptr<FrameFile> frames, const Options& options)
      : frames_(std::move(frames)),
        core_(credentials, *this,
              {.wants_held = true,
               .wants_uncertainty = options.uncertainty,
               .memory = frames_.get(),
               .earlier_frames_unknown = !frames_}),
        socket_(credentials.seeds.front().endpoint),
        thread_([this](const std::stop_token& stop) { run(stop); }) {}

  void submit(const Report& report) {
    const Instant now = BootClock::now();
    const std::lock_guard lock(mutex_);
    if (const auto fault = core_.submit(report, now, {now, read_clocks().wall}))
      throw Error("the report is refused: {}", *fault);
    socket_.flush();
  }

  std::optional<PlacedScene> read(Duration timeout) {
    std::unique_lock lock(mutex_);
    if (!arrival_.wait_for(lock, timeout, [&] { return unread_.held != nullptr; })) return std::nullopt;
    const Delivered scene = std::exchange(unread_, {});
    if (plane_.origin() != scene.held->setting.origin) plane_ = Plane(scene.held->setting.origin);
    const Plane plane = plane_;
    lock.unlock();
    return place_scene(scene, plane);
  }

  std::optional<Refusal> refusal() const {
    const std::lock_guard lock(mutex_);
    return refusal_;
  }

  bool held() const { return held_; }

 private:
  void send(const Endpoint& to, ByteView datagram) override { socket_.send(to, datagram); }
  std::uint64_t random() override { return wire::random_number(); }
  void refused(Refusal cause) override { refusal_ = cause; }
  void told_held(bool held) override { held_ = held; }
  void deliver(const Delivered& scene) override {
    unread_ = scene;
    refusal_.reset();
    arrival_.notify_one();
  }

  void run(const std::stop_token& stop) {
    for (Duration sleep{}; !stop.stop_requested(); socket_.await_input(sleep)) {
      const std::lock_guard lock(mutex_);
      const Instant now = BootClock::now();
      socket_.receive([&](ByteView datagram) { core_.on_datagram(datagram, now); });
      core_.tick(now);
      socket_.flush();
      sleep = std::min(core_.next_deadline(), now + kLongestSleep) - now;
    }
  }

  mutable std::mutex mutex_;
  std::condition_variable arrival_;
  std::unique_ptr<FrameFile> frames_;
  Core core_;
  UdpSocket socket_;
  Delivered unread_;
  Plane plane_{LatLon{}};
  std::optional<Refusal> refusal_;
  std::atomic<bool> held_ = false;
  std::jthread thread_;
};

Client::Client(const std::filesystem::path& credentials) : Client(credentials, {}) {}

Client::Client(const std::filesystem::path& credentials, const Options& options) {
  const wire::Credentials read = wire::read_credentials(credentials);
  auto frames = options.frame_file.empty() ? default_frame_file(credentials)
                                           : std::make_unique<FrameFile>(options.frame_file);
  if (!frames) std::this_thread::sleep_for(kLongestLease);
  connection_ = std::make_unique<Connection>(read, std::move(frames), options);
}

Client::~Client() = default;

void Client::submit(const Report& report) { connection_->submit(report); }
std::optional<PlacedScene> Client::read(Duration timeout) { return connection_->read(timeout); }
std::optional<Refusal> Client::refusal() const { return connection_->refusal(); }
bool Client::held() const { return connection_->held(); }

}  // namespace harborline::client
