#include "drive/feed_log.h"

#include <csignal>
#include <thread>

#include "base/error.h"

namespace harborline::drive {
namespace {

// A scene dated further back than this was not held up: its leader's clock is wrong. Longer keeps the order
// through a longer cut, and leaves a longer hole after a change to a leader whose clock is behind.
constexpr Duration kLongestFeedDelay = 5s;
// A feed that is behind at the end is given this many more of kFeedTail.
constexpr int kMostTails = 4;
// A leader gathers 100 ms of scenes before it sends them, and a restarted one is dialled within as long. So a
// crash leaves a hole, which fails the run only if it is longer than this. Less fails one on a busy machine.
constexpr Duration kLongestUnsent = 500ms;

}  // namespace

FeedLog::FeedLog(const std::filesystem::path& path, const cluster::Directory& directory, const City& city,
                 cluster::Registry& registry)
    : file_(path), directory_(directory), registry_(registry), format_{city, names_} {}

void FeedLog::begin(WallTime start, Duration shift) {
  format_.time_shift = shift;
  start_ = start;
}

// A map may be published during the run. It keeps every segment's id, and adds more.
void FeedLog::append(const auto& record, SegmentId segment, std::string& out) try {
  std::unique_lock lock(naming_);
  const auto is_known = [&] { return raw(segment) < format_.city.segments().size(); };
  if (!is_known()) format_.city = *directory_.cluster_file().cluster->city;
  if (!is_known())
    throw Error("the nodes have a newer map than {}: run `harborline publish`", directory_.root().string());
  const records::LogFormat format = format_;
  lock.unlock();
  format.append(record, out);
} catch (const Error&) {
  const std::lock_guard lock(writing_);
  failure_ = std::current_exception();
}

void FeedLog::on_feed(const Record& record) {
  SegmentId segment{};
  if (!news_.is_new(record, start_)) return;
  if (const auto* flag = std::get_if<FlagRecord>(&record)) {
    ++flags_;
    learn_name(flag->vehicle);
    for (const VehicleId witness : flag->witnessed_by) learn_name(witness);
  } else if (const auto* scene = std::get_if<SceneRecord>(&record)) {
    segment = scene->scene.segment;
    {
      const std::lock_guard lock(comparing_);
      gaps_.on_scene(*scene);
    }
    if (!follows_last(scene->scene)) return;
    for (const Contributor& contributor : scene->vehicles) learn_name(contributor.vehicle);
  }
  thread_local std::string line;
  line.clear();
  append(record, segment, line);
  put(line);
}

void FeedLog::write(std::span<const DeliveryRecord> deliveries) {
  std::string lines;
  for (const DeliveryRecord& delivery : deliveries) {
    learn_name(delivery.vehicle);
    append(delivery, delivery.segment, lines);
  }
  put(lines);
  const std::lock_guard lock(comparing_);
  for (const DeliveryRecord& delivery : deliveries) gaps_.on_delivery(delivery);
}

void FeedLog::await_feed() {
  const auto is_behind = [this] {
    const std::lock_guard lock(comparing_);
    return gaps_.is_behind();
  };
  for (int tail = 0; tail < kMostTails && is_behind(); ++tail) std::this_thread::sleep_for(kFeedTail);
}

bool FeedLog::is_whole() {
  const std::lock_guard lock(comparing_);
  const FeedGaps::Losses losses = gaps_.losses();
  const bool is_whole = losses.counted == 0s && losses.longest_hole <= kLongestUnsent;
  if (!is_whole) {
    fmt::print(stderr,
               "The log lacks about {:.1f} s of scenes, summed over segments, and may lack flags. "
               "The feed from a leader did not come: check this machine's links to the nodes.\n",
               seconds(losses.counted + losses.holes));
  }
  if (losses.holes > 0s) {
    fmt::print(
        stderr,
        "Where a leader's feed began or ended, it lacks {:.1f} s of scenes, at most {:.1f} s in a row.\n",
        seconds(losses.holes), seconds(losses.longest_hole));
  }
  return is_whole;
}

// Writers run on threads that can't throw. A failed write's cause waits for the next flush.
void FeedLog::put(std::string_view lines) {
  const std::lock_guard lock(writing_);
  try {
    if (!failure_) file_.write(lines);
  } catch (const Error&) {
    failure_ = std::current_exception();
  }
}

void FeedLog::flush() {
  const std::lock_guard lock(writing_);
  if (failure_) std::rethrow_exception(failure_);
  file_.flush();
}

void FeedLog::die_of(int signal) {
  const std::lock_guard lock(writing_);
  std::fflush(nullptr);
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

// A deposed leader goes on publishing until it learns of its successor. Like a vehicle, the log takes nothing
// more from it, nor a successor's frame that was cut before its last one and held up on the way.
bool FeedLog::follows_last(const Scene& scene) {
  LastScene& last = last_scenes_[scene.segment];
  if (scene.frame <= last.heard) return false;
  last.heard = scene.frame;
  const bool is_successors = !have_one_maker(scene.frame, last.written);
  if (is_successors && scene.time <= last.time && last.time - scene.time < kLongestFeedDelay) return false;
  last.written = scene.frame;
  last.time = std::min(scene.time, read_clocks().wall);
  return true;
}

// From the registry, since the feed also names the vehicles of other runs.
void FeedLog::learn_name(VehicleId vehicle) {
  const std::lock_guard lock(naming_);
  if (!named_.insert(vehicle).second) return;
  if (const auto enrolment = registry_.find(vehicle)) names_.add(enrolment->name);
}

}  // namespace harborline::drive
