#include "events/relay.h"

#include <future>

#include "base/counted.h"
#include "base/progress.h"
#include "cluster/revocations.h"
#include "console/watch.h"
#include "events/chronicle.h"

namespace harborline::events {
namespace {

constexpr Duration kLookGap = 500ms;
constexpr Duration kIdleGap = 100ms;
// Between tries, which begin quicker.
constexpr Duration kLongestPause = 5s;
// A run of events ends after either. Longer saves writes to the disk, and repeats more after a crash.
constexpr std::size_t kMostInARun = 200;
constexpr Duration kLongestRun = 1s;
// About a gigabyte. With more waiting, nothing is looked at, so passing losses and alarms go untold.
constexpr std::size_t kMostWaiting = 1'000'000;

// Puts what is new in the cluster into the outbox.
class Observer {
 public:
  Observer(const cluster::Directory& directory, Outbox& outbox)
      : outbox_(outbox),
        chronicle_(outbox.memory()),
        watch_(directory),
        lookout_(directory, watch_.desk(), console::Lookout::Reports::kLeft) {}

  void skip_history() {
    if (const auto ledger = watch_.ledger(); !ledger->silent.empty())
      throw Error(
          "some regions do not answer, so it is not known which flags are old. Wait for them, or give "
          "--history");
    chronicle_.note_flags(*watch_.ledger(), nullptr);
    outbox_.add(chronicle_.take());
  }

  void look() {
    watch_.desk().client().require_accepted();
    if (outbox_.waiting() < kMostWaiting) outbox_.add(news());
    for (const cluster::Erasure& erasure : cluster::erasures_in(*watch_.desk().client().cluster())) {
      if (erased_.emplace(erasure.vehicle, erasure.version).second)
        outbox_.remove_about(erasure.vehicle, erasure.before);
    }
  }

 private:
  News news() {
    console::Presenter presenter(watch_.desk());
    if (const auto ledger = watch_.ledger(); std::exchange(noted_, ledger) != ledger)
      chronicle_.note_flags(*ledger, [&](const console::LedgerFlag& flag) { return presenter.flag(flag); });
    lookout_.look_up();
    chronicle_.note_weights(
        lookout_.standings(), [&](const console::Standing& one) { return presenter.standing(one); },
        read_clocks());
    chronicle_.note_alarms(watch_.overview(), read_clocks());
    return chronicle_.take();
  }

  Outbox& outbox_;
  Chronicle chronicle_;
  console::Watch watch_;
  console::Lookout lookout_;
  std::shared_ptr<const console::Ledger> noted_;
  std::set<std::pair<VehicleId, std::uint64_t>> erased_;
};

}  // namespace

std::optional<std::string> deliver_some(Outbox& outbox, const Receiver& receiver) {
  const std::vector<Event> events = outbox.next(kMostInARun);
  if (events.empty()) return std::nullopt;
  std::optional<std::string> failure;
  std::size_t sent = 0;
  try {
    const Send send = receiver();
    for (const Instant end = read_clocks().mono + kLongestRun;
         sent < events.size() && read_clocks().mono < end; ++sent)
      send(events[sent].body);
  } catch (const Error& error) {
    failure = error.what();
  }
  outbox.remove(std::span(events).first(sent));
  return failure;
}

void relay(const cluster::Directory& directory, Outbox& outbox, History history, const Receiver& receiver,
           const std::function<void()>& on_started) {
  Observer observer(directory, outbox);
  if (history == History::kSkipped && outbox.is_new()) observer.skip_history();
  observer.look();
  on_started();
  // A receiver that hangs must not keep a passing loss from being seen.
  std::packaged_task observing([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kLookGap)) observer.look();
  });
  std::future<void> ended = observing.get_future();
  const std::jthread thread(std::move(observing));
  std::optional<std::string> trouble;
  Progress progress;
  for (Duration pause{}; ended.wait_for(pause) != std::future_status::ready;) {
    const std::optional<std::string> failure = deliver_some(outbox, receiver);
    if (std::exchange(trouble, failure) != failure)
      fmt::print(stderr, "harborline: {}\n",
                 failure ? *failure + ". Events are kept, and will be sent again"
                         : "events are being delivered again");
    const std::size_t waiting = outbox.waiting();
    if (!failure && waiting > kMostInARun) progress.show("{} to go", counted(waiting, "event"));
    pause = failure ? std::clamp(2 * pause, kIdleGap, kLongestPause) : waiting > 0 ? 0s : kIdleGap;
  }
  ended.get();
  throw Error("it has stopped following the cluster");
}

}  // namespace harborline::events
