#include "console/desk.h"

#include <future>
#include <set>
#include <thread>

#include "admin/side_by_side.h"
#include "base/codec.h"
#include "base/contains.h"
#include "base/error.h"
#include "base/whole_number.h"
#include "cluster/revocations.h"
#include "console/flag_id.h"
#include "region/archive.h"

namespace harborline::console {
namespace {

// One round of asking. Shorter gets past a paused node sooner, and gives up on a busy one.
constexpr Duration kAttempt = 1500ms;
// Between rounds, so that a refused link is not hammered.
constexpr Duration kPause = 100ms;
constexpr std::size_t kRegionsAtOnce = 16;
// Of the rows and the ledger, while nodes start. More wait out more starts, and hold a list up for longer.
constexpr int kReadings = 3;

// Calls `attempt` until it returns true, or the time is up.
bool persist(Duration patience, auto&& attempt) {
  const Instant deadline = read_clocks().mono + patience;
  while (!attempt()) {
    if (read_clocks().mono >= deadline) return false;
    std::this_thread::sleep_for(kPause);
  }
  return true;
}

}  // namespace

Desk::Desk(const cluster::Directory& directory, Duration patience, Duration to_send_flags)
    : patience_(patience),
      to_send_flags_(std::max(to_send_flags, kAttempt)),
      key_(directory.operator_key().secret.public_key()),
      registry_(directory),
      client_(directory) {
  if (to_send_flags > 0s) own_flag_client_.emplace(directory);
}

cluster::Registry& Desk::registry() {
  const std::scoped_lock lock(mutex_);
  const auto cluster = client_.cluster();
  if (std::exchange(adopted_, cluster) == cluster) return registry_;
  registry_.adopt(*cluster);
  for (const VehicleId erased : cluster::erased_in(*cluster)) learnt_names_.erase(erased);
  return registry_;
}

std::string Desk::operator_name() const {
  const auto cluster = client_.cluster();
  const cluster::Operator* found = cluster->operator_with(key_);
  return found == nullptr ? "" : found->name;
}

bool Desk::is_reviewer() const {
  const auto cluster = client_.cluster();
  const cluster::Operator* own = cluster->operator_with(key_);
  return own != nullptr && own->role != cluster::Role::kViewer;
}

VehicleId Desk::vehicle_named(std::string_view name) {
  const auto id = name.size() == 2 * sizeof(VehicleId) ? whole_number<std::uint64_t>(name, 16) : std::nullopt;
  return id && !registry().find(vehicle_id(name)) ? VehicleId{*id}
                                                  : vehicle_id(registry().name_as_enrolled(name));
}

void Desk::learn_name(std::string_view name) {
  if (registry().find(vehicle_id(name))) return;
  const std::scoped_lock lock(mutex_);
  learnt_names_.emplace(vehicle_id(name), name);
}

std::size_t Desk::names_learnt() {
  const std::scoped_lock lock(mutex_);
  return learnt_names_.size();
}

std::string Desk::name_of(VehicleId vehicle) {
  const std::scoped_lock lock(mutex_);
  const auto learnt = learnt_names_.find(vehicle);
  return learnt != learnt_names_.end() ? learnt->second : registry_.name_of(vehicle);
}

host::AskFlags Desk::question_for(NodeId node) {
  const std::scoped_lock lock(mutex_);
  host::AskFlags question;
  for (const auto& [region, flags] : last_sure_) {
    if (leaders_.at(region) == node) question.known[region] = flags.revision;
  }
  return question;
}

// Puts back what a node left out as unchanged. False if another thread has replaced that meanwhile.
bool Desk::fill_in(host::RegionFlags& flags) const {
  for (auto [kept, end] = last_sure_.equal_range(flags.region); kept != end; ++kept) {
    if (kept->second.revision != flags.revision) continue;
    flags.flags = kept->second.flags;
    flags.events = kept->second.events;
    flags.outcomes = kept->second.outcomes;
    return true;
  }
  return false;
}

Desk::Answered Desk::ask_for_flags(Instant deadline) {
  // A short question first tells a node that is silent from one whose long answer is on its way.
  const auto ask = [&](NodeId node) {
    if (flag_client().ask(node, host::AskStatus{}, kAttempt).empty()) return std::vector<link::Reply>{};
    return flag_client().ask(node, question_for(node),
                             std::max<Duration>(deadline - read_clocks().mono, to_send_flags_),
                             link::OperatorClient::Stall::kGiveUp);
  };
  std::map<NodeId, std::future<std::vector<link::Reply>>> asked;
  const auto cluster = flag_client().cluster();
  for (const cluster::Node& node : cluster->nodes) {
    if (!node.is_revoked()) asked[node.id] = std::async(std::launch::async, ask, node.id);
  }
  Answered answered;
  std::set<RegionId> sure;
  std::set<NodeId> answering;
  for (auto& [node, replies] : asked) {
    for (link::Reply& reply : replies.get()) {
      auto* lane = std::get_if<host::FlagsReply>(&reply);
      if (lane == nullptr) continue;
      answering.insert(node);
      const std::scoped_lock lock(mutex_);
      for (host::RegionFlags& flags : lane->regions) {
        if (flags.unchanged && !fill_in(flags)) continue;
        const RegionId region = flags.region;
        if (!flags.lacks_quorum || !sure.contains(region)) leaders_[region] = node;
        if (!flags.lacks_quorum) sure.insert(region);
        answered.emplace(region, std::move(flags));
      }
    }
  }
  const std::scoped_lock lock(mutex_);
  last_answering_ = std::move(answering);
  return answered;
}

Ledger Desk::ledger(Wait wait) {
  Answered answered;
  std::vector<RegionId> silent;
  for (std::size_t region = 0; region < city().region_count(); ++region)
    silent.push_back(static_cast<RegionId>(region));
  const Instant deadline = read_clocks().mono + patience_;
  persist(wait == Wait::kOneRound ? 0s : patience_, [&] {
    Answered latest = ask_for_flags(deadline);
    // A deposed leader goes on answering, so what is in doubt never replaces what was sure.
    for (const auto& [region, flags] : latest) {
      auto [earlier, end] = answered.equal_range(region);
      while (earlier != end)
        earlier = earlier->second.lacks_quorum || !flags.lacks_quorum ? answered.erase(earlier)
                                                                      : std::next(earlier);
    }
    answered.merge(latest);
    for (const auto& [region, flags] : answered) {
      if (!flags.lacks_quorum) std::erase(silent, region);
    }
    return silent.empty();
  });
  client_.require_accepted();
  const std::scoped_lock lock(mutex_);
  std::erase_if(last_sure_, [&](const auto& item) { return !contains(silent, item.first); });
  answered.merge(last_sure_);
  std::ranges::copy_if(answered, std::inserter(last_sure_, last_sure_.end()),
                       [](const auto& item) { return !item.second.lacks_quorum; });
  for (const auto& item : answered) {
    if (!last_sure_.contains(item.first)) last_sure_.insert(item);
  }
  const auto cluster = flag_client().cluster();
  Ledger ledger = join(answered, std::move(silent), cluster->hold_all_flags);
  // What a silent region last said may be from before an erasure.
  if (!ledger.silent.empty()) leave_out(cluster::erased_in(*cluster), ledger);
  return ledger;
}

// The rows come first, or a flag that is raised between the two would seem to have no record.
std::pair<link::LevelRows, Ledger> Desk::rows_and_ledger() {
  for (int tries = 1;; ++tries) {
    link::LevelRows level = flag_client().level_rows(flag_client().statuses(kAttempt), to_send_flags_);
    Ledger listed = ledger();
    // Only the ledger waits for nodes to start, so their rows may still be unread.
    const std::scoped_lock lock(mutex_);
    if (tries < kReadings && !std::ranges::includes(level.read, last_answering_)) continue;
    for (const auto& [region, leader] : leaders_) {
      if (!level.read.contains(leader) && !contains(listed.silent, region)) listed.silent.push_back(region);
    }
    return {std::move(level), std::move(listed)};
  }
}

std::pair<LedgerFlag, FlagEvidence> Desk::evidence(std::string_view flag_id, const Ledger& ledger) {
  const auto id = parse_flag_id(flag_id);
  const VehicleId vehicle = id ? vehicle_named(id->name) : VehicleId{};
  const LedgerFlag* flag = id ? ledger.find(vehicle, flag_meant(*id, vehicle, ledger, {})) : nullptr;
  if (flag == nullptr) {
    throw Error("there is no flag '{}'{}", flag_id,
                ledger.silent.empty() ? "" : " in the regions that answered");
  }
  return {*flag, clip_of(*flag)};
}

template <class Answer>
std::optional<Answer> Desk::ask_leader(RegionId region, const link::Question& question) {
  const auto leader = [&] {
    const std::scoped_lock lock(mutex_);
    return leaders_.at(region);
  };
  std::optional<Answer> answer;
  const Instant deadline = read_clocks().mono + patience_;
  persist(patience_, [&] {
    for (link::Reply& reply : client_.ask(leader(), question, kAttempt)) {
      if (auto* found = std::get_if<Answer>(&reply)) answer = std::move(*found);
    }
    if (!answer) ask_for_flags(deadline);  // The region may have a new leader.
    return answer.has_value();
  });
  return answer;
}

FlagEvidence Desk::clip_of(const LedgerFlag& flag) {
  if (!flag.has_record) return {};
  auto clip = ask_leader<FlagEvidence>(
      flag.region, host::AskEvidence{flag.region, flag.record.vehicle, flag.record.key()});
  if (!clip) throw Error("region {}, which keeps the evidence, did not answer", region_name(flag.region));
  region::leave_out(cluster::erased_in(*client_.cluster()), *clip);  // Its leader may have yet to hear.
  return std::move(*clip);
}

std::optional<std::vector<Original>> Desk::originals_of(const LedgerFlag& flag) {
  if (!is_reviewer()) return std::nullopt;
  if (!flag.has_record) return std::vector<Original>{};
  const std::uint64_t vehicle = raw(flag.record.vehicle);
  const auto page = ask_leader<host::RecordPage>(
      flag.region, host::AskRecords{flag.region, host::AskRecords::Part::kOriginals, vehicle, vehicle});
  if (!page)
    throw Error("region {}, which keeps the signed messages, did not answer", region_name(flag.region));
  std::vector<Original> originals;
  for (const auto& [key, value] : page->entries) {
    if (auto one = decode<Original>(value); one && Original::bears_on(flag.record.time, one->date))
      originals.push_back(std::move(*one));
  }
  std::ranges::sort(originals, {}, &Original::date);
  return originals;
}

void Desk::add_accesses(Ledger& ledger) {
  const std::vector<RegionId> silent = ledger.silent;
  admin::side_by_side(city().region_count(), kRegionsAtOnce, [&](std::size_t index) {
    const auto region = static_cast<RegionId>(index);
    for (std::optional<std::uint64_t> next = 0; next && !contains(silent, region);) {
      const auto page = ask_leader<host::RecordPage>(
          region, host::AskRecords{region, host::AskRecords::Part::kAccesses, *next});
      const std::scoped_lock lock(mutex_);
      if (!page) return ledger.silent.push_back(region);
      for (const auto& [key, value] : page->entries) {
        if (auto access = decode<host::Access>(value))
          ledger.accesses.emplace_back(region, std::move(*access));
      }
      next = page->next;
    }
  });
}

std::optional<FetchedDossier> Desk::inquire(VehicleId vehicle, const link::Question& question,
                                            std::string_view if_unanswered) {
  const std::optional<link::Reply> reply = client_.ask_any(question, patience_);
  client_.require_accepted();
  if (const auto* failed = reply ? std::get_if<host::Failed>(&*reply) : nullptr)
    throw Refused("{}", failed->cause);
  const auto* held = reply ? std::get_if<host::DossierReply>(&*reply) : nullptr;
  if (held == nullptr)
    throw Error("the vehicle's home or holder region did not answer{}. See `harborline status`",
                if_unanswered);
  if (held->dossier.empty()) return std::nullopt;
  auto dossier = judge::read_dossier(held->dossier);
  if (!dossier) throw Error("the dossier is in a form that this version can't read");
  return FetchedDossier{vehicle, held->holder, std::move(*dossier)};
}

std::optional<FetchedDossier> Desk::find_dossier(VehicleId vehicle) {
  return inquire(vehicle, host::AskDossier{vehicle}, "");
}

FetchedDossier Desk::dossier(std::string_view name) {
  auto held = find_dossier(vehicle_named(name));
  if (!held) throw Error("no vehicle named '{}' has reported", name);
  if (held->vehicle == vehicle_id(name)) learn_name(name);
  return std::move(*held);
}

FetchedDossier Desk::flagged(VehicleId vehicle) {
  auto held = find_dossier(vehicle);
  if (!held) throw Error("there is no such flag");
  return std::move(*held);
}

FetchedDossier Desk::order(VehicleId vehicle, const link::Question& order) {
  // A node that is paused would keep the order, and might pass it on once the cause of its refusal is over.
  client_.require_allowed(order);
  if (cluster::erased_in(*client_.cluster()).contains(vehicle))
    throw Error("the vehicle is erased, so no record could name this decision. `rekey` it first");
  auto held = inquire(vehicle, order, ", so this may or may not be on the record. It is safe to try again");
  if (!held) throw Error("there is no such flag");
  return std::move(*held);
}

}  // namespace harborline::console
