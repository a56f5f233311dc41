#include "console/watch.h"

#include "admin/flag_rates.h"
#include "base/error.h"
#include "console/checked_ledger.h"
#include "console/overview.h"
#include "console/repeat.h"

namespace harborline::console {
namespace {

constexpr Duration kPatience = 3s;
// Longer suits a slower link, and holds the list up for longer behind a node whose answer only trickles.
constexpr Duration kToSendFlags = 60s;
// Between questions to every node. Shorter shows a failure sooner, and costs the nodes more.
constexpr Duration kStatusGap = 1s;
// The feed announces flags and their events, but not that a region has gone silent or come back.
constexpr Duration kLedgerGap = 5s;
// The least between two readings of the ledger, however fast flags come.
constexpr Duration kLedgerPause = 500ms;
// The least between two changes of subscription, however fast the map moves.
constexpr Duration kFollowGap = 150ms;
// What is older than these is no longer shown.
constexpr Duration kLoadLife = 2500ms;
constexpr Duration kSceneLife = 1s;
// A region stays followed this long after a browser last asked.
constexpr Duration kInterestLife = 3s;
// The same for the list of vehicles. Longer lets an operator look away, and keeps all reports coming.
constexpr Duration kLookoutLife = 120s;

// Flags and events never change, and only the newest are added. Dossiers may settle states without them.
std::string revision_of(const Ledger& ledger, std::uint64_t cluster_version) {
  std::string text = fmt::format("{} {} {} {} {}", cluster_version, ledger.flags.size(), ledger.events.size(),
                                 ledger.flags.empty() ? 0 : unix_seconds(ledger.flags.front().record.time),
                                 ledger.events.empty() ? 0 : unix_seconds(ledger.events.back().second.time));
  for (const FlagState state :
       {FlagState::kHeld, FlagState::kOpen, FlagState::kConfirmed, FlagState::kCleared, FlagState::kClosed})
    text += fmt::format(" {}", ledger.count(state));
  text += fmt::format(" {}", std::ranges::count(ledger.flags, false, &LedgerFlag::is_spread));
  for (const RegionId region : ledger.silent) text += ' ' + region_name(region);
  return text;
}

}  // namespace

void keep_to_its_segment(SceneRecord& record, const City& city) {
  const auto is_elsewhere = [&](const auto& item) {
    return city.segment_at(item.position) != record.scene.segment;
  };
  std::erase_if(record.scene.objects, is_elsewhere);
  std::erase_if(record.vehicles, is_elsewhere);
}

Watch::Watch(const cluster::Directory& directory)
    : directory_(directory), desk_(directory, kPatience, kToSendFlags), scene_feed_(directory) {
  desk_.client().subscribe({.scenes = false}, [this](NodeId, Record&& record) { hear(std::move(record)); });
  refresh_overview();
  refresh_ledger();
  threads_.push_back(repeat(kStatusGap, [this] { refresh_overview(); }));
  threads_.push_back(repeat(kLedgerPause, [this] { refresh_ledger_if_due(); }));
  threads_.push_back(repeat(kFollowGap, [this] { follow_wanted_regions(); }));
  threads_.push_back(repeat(kStatusGap, [this] {
    const std::scoped_lock turn(lookout_turn_);
    if (read_clocks().mono > lookout_wanted_until_) lookout_.reset();
  }));
}

void Watch::hear(Record&& record) {
  const Instant now = read_clocks().mono;
  const std::scoped_lock lock(mutex_);
  if (const auto* load = std::get_if<LoadRecord>(&record)) {
    loads_[load->region] = {*load, now};
  } else if (auto* scene = std::get_if<SceneRecord>(&record)) {
    Heard<SceneRecord>& latest = scenes_[scene->scene.segment];
    // A deposed leader may still be sending.
    if (scene->scene.frame > latest.record.scene.frame || now - latest.when > kSceneLife)
      latest = {std::move(*scene), now};
  } else {
    ledger_due_ = now;
  }
}

void Watch::refresh_overview() {
  admin::Survey survey = admin::take_survey(desk_.client());
  survey.unpublished = desk_.registry().unlisted();
  for (const auto known = ledger(); const LedgerFlag& flag : known->flags) {
    if (survey.taken - flag.record.time <= admin::kRecentFlags) survey.flags.push_back(flag.record);
  }
  shut_out_ = survey.shut_out;
  std::map<RegionId, LoadRecord> loads;
  std::unique_lock lock(mutex_);
  for (const auto& [region, load] : loads_) {
    if (read_clocks().mono - load.when < kLoadLife) loads[region] = load.record;
  }
  lock.unlock();
  Json overview = overview_of(survey, loads);
  overview["operator"] = desk_.operator_name();
  overview["may_decide"] = desk_.is_reviewer();
  lock.lock();
  overview_ = std::move(overview);
}

Json Watch::overview() {
  const std::size_t names = desk_.names_learnt();
  const std::uint64_t erased = erasures().revision();
  const auto flags = ledger();
  const std::scoped_lock lock(mutex_);
  Json overview = overview_;
  overview["erasures"] = erased;
  overview["open_flags"] = flags->open_count();
  overview["held_flags"] = flags->count(FlagState::kHeld);
  overview["flags_revision"] = fmt::format("{} {}", ledger_revision_, names);
  return overview;
}

std::shared_ptr<const Ledger> Watch::ledger() {
  const Erasures now = erasures();
  const std::scoped_lock lock(mutex_);
  if (std::exchange(masked_through_, now.revision()) != now.revision()) {
    auto masked = std::make_shared<Ledger>(*ledger_);
    now.mask(*masked);
    ledger_ = std::move(masked);
  }
  return ledger_;
}

void Watch::refresh_ledger_if_due() {
  {
    const std::scoped_lock lock(mutex_);
    if (read_clocks().mono < ledger_due_) return;
    ledger_due_ = read_clocks().mono + kLedgerGap;
  }
  try {
    refresh_ledger();
  } catch (const Error&) {
    shut_out_ = true;
  }
}

void Watch::refresh_ledger() {
  const std::scoped_lock turn(ledger_turn_);
  auto ledger = std::make_shared<Ledger>(checked_ledger(desk_));
  const std::scoped_lock lock(mutex_);
  ledger_revision_ = revision_of(*ledger, desk_.client().cluster()->version);
  ledger_ = std::move(ledger);
  masked_through_ = 0;
}

Json Watch::vehicles(const FlagFilter& filter) {
  const auto reports = desk_.is_reviewer() ? Lookout::Reports::kExamined : Lookout::Reports::kLeft;
  const std::scoped_lock turn(lookout_turn_);
  if (!lookout_ || lookout_->reports() != reports) lookout_.emplace(directory_, desk_, reports);
  lookout_wanted_until_ = read_clocks().mono + kLookoutLife;
  return lookout_->list(filter);
}

void Watch::follow_wanted_regions() {
  std::vector<RegionId> wanted;
  {
    const Instant now = read_clocks().mono;
    const std::scoped_lock lock(mutex_);
    std::erase_if(wanted_until_, [&](const auto& item) { return item.second < now; });
    std::erase_if(scenes_, [&](const auto& item) { return now - item.second.when > kSceneLife; });
    for (const auto& [region, until] : wanted_until_) wanted.push_back(region);
  }
  if (wanted == followed_) return;
  followed_ = wanted;
  if (wanted.empty()) wanted = {kNoRegion};  // An empty list would mean all.
  scene_feed_.subscribe(
      {.regions = std::move(wanted), .ground = true},
      [this](NodeId, Record&& record) {
        if (std::holds_alternative<SceneRecord>(record)) hear(std::move(record));
      },
      0s);
}

std::vector<Watch::LiveScene> Watch::scenes(const std::set<RegionId>& regions) {
  const City city = desk_.city();
  const Instant now = read_clocks().mono;
  std::vector<LiveScene> found;
  {
    const std::scoped_lock lock(mutex_);
    for (const RegionId region : regions) {
      if (wanted_until_.size() < kMostWatchedRegions || wanted_until_.contains(region))
        wanted_until_[region] = now + kInterestLife;
    }
    for (const auto& [segment, heard] : scenes_) {
      if (raw(segment) < city.segments().size() && regions.contains(city.segment(segment).region)) {
        found.push_back({heard.record, now - heard.when});
      }
    }
  }
  const Erasures erased = erasures();
  for (LiveScene& live : found) {
    erased.mask(live.record);
    keep_to_its_segment(live.record, city);
  }
  return found;
}

}  // namespace harborline::console
