#include "client/client.h"

#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>
#include <utility>

#include "base/contains.h"
#include "base/error.h"
#include "city/local_chart.h"
#include "client/contact_file.h"
#include "client/core.h"
#include "client/frame_file.h"
#include "client/udp_socket.h"
#include "client/waker.h"

namespace harborline::client {
namespace {

constexpr double kWidestCropM = 10'000;
constexpr double kLongestSceneIntervalS = 60;
// After this, a leader that was deposed before the client started marks all its scenes degraded.
constexpr Duration kLongestLease = 300ms;
// Between writes of the contacts. Shorter keeps them newer, and wears the vehicle's disk more.
constexpr Duration kKeepContactsEvery = 1min;
// Keeps the deadline of a wait from overflowing.
constexpr Duration kLongestTimeout = std::chrono::years{30};

std::filesystem::path contacts_beside(const FrameFile& frames) {
  return companion_of(frames.path(), ".contacts");
}

}  // namespace

struct layout_5::PlacedGround {
  SceneGround cells;
  Plane plane;

  // What is no place on earth is on no cell.
  Vec2 place_of(LatLon place) const {
    return std::abs(place.lat) <= 90 && std::abs(place.lon) <= 180 ? plane.to_plane(place) : Vec2{NAN, NAN};
  }
};

namespace {

bool has_sound_ground(const PlacedScene& scene) {
  return scene.ground != nullptr && !scene.degraded && !scene.truncated && !scene.stale();
}

PlacedObject place_object(const SceneObject& object, const Plane& plane, const LocalChart& chart) {
  const float north_heading_deg = plane.north_heading_deg(object.position);
  return {.id = object.id,
          .kind = object.kind,
          .status = object.status,
          .witnesses = object.witnesses,
          .position = chart.to_lat_lon(object.position),
          .velocity = turned_clockwise(object.velocity, -north_heading_deg),
          .heading_deg = std::fmod(object.heading_deg - north_heading_deg + 360, 360.0F),
          .size = object.size,
          .existence = object.existence,
          .age_s = object.age_s,
          .sigma_m = object.sigma_m,
          .borne_out = object.borne_out};
}

PlacedScene place_scene(const Delivered& delivered, const Plane& plane) {
  const wire::DecodedFrame& held = *delivered.held;
  const Scene scene = wire::scene_of(held.frame);
  PlacedScene placed{.segment = held.setting.segment_name,
                     .frame = scene.frame,
                     .time = scene.time,
                     .degraded = scene.degraded,
                     .truncated = scene.truncated,
                     .freshness = delivered.freshness};
  if (scene.ground) placed.ground = std::make_shared<const PlacedGround>(PlacedGround{*scene.ground, plane});
  if (scene.objects.empty()) return placed;
  const LocalChart chart(plane, scene.objects.front().position);
  placed.objects.reserve(scene.objects.size());
  for (const SceneObject& object : scene.objects)
    placed.objects.push_back(place_object(object, plane, chart));
  return placed;
}

}  // namespace

const int layout_5::kLayout = 0;

Duration PlacedScene::age() const { return BootClock::now() - freshness.due; }
bool PlacedScene::stale() const { return freshness.stale(BootClock::now()); }

bool PlacedScene::is_clear(std::span<const LatLon> polygon) const {
  if (!has_sound_ground(*this)) return false;
  std::vector<Vec2> corners;
  for (const LatLon corner : polygon) corners.push_back(ground->place_of(corner));
  return ground->cells.is_clear(corners);
}

int PlacedScene::witnesses_at(LatLon place) const {
  return has_sound_ground(*this) ? ground->cells.witnesses_at(ground->place_of(place)) : 0;
}

class Client::Connection final : Driver, FrameMemory {
 public:
  Connection(const wire::Credentials& credentials, std::unique_ptr<FrameFile> frames, const KnownNodes& known,
             const Options& options)
      : frames_(std::move(frames)),
        certificate_(credentials.certificate),
        kept_{known.contacts.empty() ? credentials.seeds : known.contacts, known.revoked_keys},
        core_(credentials, *this,
              {.wants_held = true,
               .wants_uncertainty = options.uncertainty,
               .wants_borne_out = options.borne_out,
               .memory = frames_ ? static_cast<FrameMemory*>(this) : nullptr,
               .earlier_frames_unknown = !frames_,
               .revoked_keys = known.revoked_keys,
               .traced_since = gaps_noted_since(),
               .last_known = known.contacts}),
        thread_([this](const std::stop_token& stop) { run(stop); }) {}

  // A forked child has none of the threads, and its copies of their locks may be held for good.
  bool is_inherited() const { return getpid() != owner_; }

  void submit(const Report& report, ObjectClass own) {
    require_owner();
    if (own > ObjectClass::kLast) throw Error("the report is refused: its sender's kind is no class");
    const Instant now = BootClock::now();
    const std::lock_guard lock(mutex_);
    if (const auto fault = core_.submit_as(own, report, now, {now, read_clocks().wall}))
      throw Error("the report is refused: {}", *fault);
    socket_.flush();
    set_alarm(now);
  }

  std::optional<PlacedScene> read(Duration timeout) {
    require_owner();
    const Instant end = BootClock::now() + std::clamp(timeout, {}, kLongestTimeout);
    std::unique_lock lock(mutex_);
    for (Instant now = BootClock::now(); !unread_.held;) {
      if (now >= end) return std::nullopt;
      if (is_writing_) {
        written_.wait_for(lock, end - now);
        now = BootClock::now();
        continue;
      }
      ++readers_;
      lock.unlock();
      waker_.await_scene(end - now);
      lock.lock();
      --readers_;
      now = BootClock::now();
      if (!is_writing_) work(now);
    }
    const Delivered scene = std::exchange(unread_, {});
    waker_.set_scene_ready(false);
    if (plane_.origin() != scene.held->setting.origin) plane_ = Plane(scene.held->setting.origin);
    const Plane plane = plane_;
    lock.unlock();
    return place_scene(scene, plane);
  }

  std::optional<Refusal> refusal() const {
    if (is_inherited()) return std::nullopt;
    const std::lock_guard lock(mutex_);
    return refusal_;
  }

  bool held() const { return held_; }

  void change(const std::function<void(Core&)>& setting) {
    require_owner();
    const std::lock_guard lock(mutex_);
    setting(core_);
  }

 private:
  struct Unkept {
    wire::CityId city{};
    VehicleId vehicle{};
    std::string segment;
    FrameNumber frame{};
  };

  void require_owner() const {
    if (is_inherited()) throw Error("the client was opened before a fork: open another in this process");
  }

  void send(const Endpoint& to, ByteView datagram) override { socket_.send(to, datagram); }
  std::uint64_t random() override { return wire::random_number(); }
  void refused(Refusal cause) override { refusal_ = cause; }
  void told_held(bool held) override { held_ = held; }
  void deliver(const Delivered& scene) override {
    arrived_ = scene;
    served_by_ = core_.steering().contacts;
    refusal_.reset();
  }

  std::optional<FrameNumber> last(const FrameSeries& series) const override { return frames_->last(series); }
  bool may_lack(const FrameSeries& series) const override { return frames_->may_lack(series); }
  void keep(const FrameSeries& series, FrameNumber frame) override {
    unkept_.push_back({series.city, series.vehicle, std::string(series.segment), frame});
  }

  // Whoever is woken does it. A scene waits for its frame to be written, which is left to the thread, so that
  // no caller waits for the disk.
  void work(Instant now) {
    const auto on_datagram = [&](ByteView datagram) { core_.on_datagram(datagram, now); };
    has_backlog_ = socket_.receive(std::ref(on_datagram));
    core_.tick(now);
    socket_.flush();
    keep_contacts(now);
    if (arrived_.held && unkept_.empty()) unread_ = std::exchange(arrived_, {});
    set_alarm(now);
  }

  void set_alarm(Instant now) {
    waker_.set_alarm(is_closing_ || has_backlog_ || !unkept_.empty() ? now : core_.next_deadline(), now);
  }

  void keep_frames(std::unique_lock<std::mutex>& lock) {
    for (; !unkept_.empty(); unkept_.erase(unkept_.begin())) {
      const Unkept one = unkept_.front();
      is_writing_ = true;
      lock.unlock();
      frames_->keep({one.city, one.vehicle, one.segment}, one.frame);
      lock.lock();
      is_writing_ = false;
    }
  }

  // Another thread writes them, since that takes two syncs.
  void keep_contacts(Instant now) {
    const auto is_new = [this](const wire::Contact& one) { return !contains(kept_.contacts, one); };
    // Another region's nodes can wait, since those that are kept still work. A new address can't.
    const bool is_due = is_closing_ || now >= keep_contacts_at_;
    const bool has_moved = std::ranges::any_of(served_by_, [&](const wire::Contact& one) {
      return is_new(one) && (is_due || contains(kept_.contacts, one.node, &wire::Contact::node));
    });
    const std::set<wire::PublicKey>& revoked = core_.revoked_keys();
    if (!frames_ || (!has_moved && revoked.size() == kept_.revoked_keys.size())) return;
    if (writing_contacts_.valid() && writing_contacts_.wait_for(0s) != std::future_status::ready) return;
    if (has_moved) {
      keep_contacts_at_ = now + kKeepContactsEvery;
      kept_.contacts = served_by_;
    }
    kept_.revoked_keys.assign(revoked.begin(), revoked.end());
    writing_contacts_ =
        std::async(std::launch::async, write_contacts, contacts_beside(*frames_), certificate_, kept_);
  }

  void run(const std::stop_token& stop) {
    const std::stop_callback rouse(stop, [this] {
      const std::lock_guard lock(mutex_);
      is_closing_ = true;
      set_alarm(BootClock::now());
    });
    for (bool is_last = false; !is_last;) {
      waker_.await_work();
      std::unique_lock lock(mutex_);
      is_last = is_closing_;
      if (!unkept_.empty()) {
        keep_frames(lock);
        written_.notify_all();
        unread_ = std::exchange(arrived_, {});
      }
      work(BootClock::now());
      if (unread_.held && readers_ > 0) waker_.set_scene_ready(true);
    }
    {
      std::unique_lock lock(mutex_);
      core_.keep_last_frames();
      keep_frames(lock);
    }
    // What it learnt during the last write is still to be kept.
    if (writing_contacts_.valid()) writing_contacts_.wait();
    keep_contacts(BootClock::now());
  }

  const pid_t owner_ = getpid();
  mutable std::mutex mutex_;
  std::condition_variable written_;
  std::unique_ptr<FrameFile> frames_;
  wire::Certificate certificate_;
  KnownNodes kept_;
  std::vector<wire::Contact> served_by_;
  Instant keep_contacts_at_;
  std::future<bool> writing_contacts_;
  Core core_;
  UdpSocket socket_;
  Waker waker_{socket_.descriptor()};
  int readers_ = 0;  // That are waiting on it.
  bool has_backlog_ = false;
  bool is_closing_ = false;
  bool is_writing_ = false;  // `frames_` is the thread's alone meanwhile, so nothing is received.
  std::vector<Unkept> unkept_;
  Delivered arrived_;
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
  if (!frames || frames->has_gaps()) std::this_thread::sleep_for(kLongestLease);
  const KnownNodes known = frames ? read_contacts(contacts_beside(*frames), read.certificate) : KnownNodes{};
  connection_ = std::make_unique<Connection>(read, std::move(frames), known, options);
  connection_->change([&](Core& core) { core.set_wants_ground(options.ground); });
}

Client::~Client() {
  if (connection_->is_inherited()) std::ignore = connection_.release();
}

void Client::submit(const Report& report) { submit(report, ObjectClass::kUnknown); }
void Client::submit(const Report& report, ObjectClass own) { connection_->submit(report, own); }
std::optional<PlacedScene> Client::read(Duration timeout) { return connection_->read(timeout); }

void Client::crop(double radius_m) {
  if (!(radius_m >= 0 && radius_m <= kWidestCropM)) throw Error("a crop is from 0 to 10,000 m");
  connection_->change([=](Core& core) { core.set_crop(static_cast<std::uint16_t>(std::ceil(radius_m))); });
}

void Client::limit_rate(double scenes_per_s) {
  if (scenes_per_s != 0 && !(scenes_per_s >= 1 / kLongestSceneIntervalS))
    throw Error("a rate of scenes is 0, or at least one a minute");
  connection_->change(
      [=](Core& core) { core.set_scene_interval(scenes_per_s > 0 ? from_seconds(1 / scenes_per_s) : 0us); });
}

std::optional<Refusal> Client::refusal() const { return connection_->refusal(); }
bool Client::held() const { return connection_->held(); }

}  // namespace harborline::client
