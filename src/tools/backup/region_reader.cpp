#include "backup/region_reader.h"

#include <deque>
#include <thread>

namespace harborline::backup {
namespace {

// A node rests this long between pages. Less ends a backup sooner, and takes more from its vehicles.
constexpr Duration kPageGap = 4ms;
// Between questions that only wait for a commit, or for a leader.
constexpr Duration kPollGap = 40ms;
// Less gets past a paused leader sooner, and gives up on a narrow link.
constexpr Duration kPageTimeout = 2s;
constexpr Duration kSurveyTimeout = 1s;

Instant now() { return read_clocks().mono; }

}  // namespace

RegionReader::RegionReader(link::OperatorClient& client, Duration patience)
    : client_(client), patience_(patience) {}

std::optional<NodeId> RegionReader::leader_of(RegionId region, Instant known_since) {
  const std::scoped_lock lock(survey_mutex_);
  if (surveyed_ <= known_since) {
    surveyed_ = now();
    leaders_.clear();
    for (const auto& [node, status] : client_.statuses(kSurveyTimeout)) {
      for (const RegionId served : status.serving) leaders_[served] = node;
    }
  }
  return leaders_.contains(region) ? std::optional(leaders_.at(region)) : std::nullopt;
}

std::variant<host::RecordPage, std::string> RegionReader::ask(std::optional<NodeId> leader,
                                                              const host::AskRecords& question) {
  if (!leader) return "it is not served";
  std::unique_lock lock(mutex_);
  std::mutex& turn = turns_[*leader];
  lock.unlock();
  const std::scoped_lock one_at_a_time(turn);
  if (leader_of(question.region, Instant::min()) != leader) return "its leader keeps changing";
  std::this_thread::sleep_for(kPageGap);
  std::vector<link::Reply> replies = client_.ask(*leader, question, kPageTimeout);
  if (replies.empty()) return "its leader does not answer";
  if (const auto* failed = std::get_if<host::Failed>(&replies.front())) return failed->cause;
  host::RecordPage page = std::get<host::RecordPage>(std::move(replies.front()));
  lock.lock();
  highest_epoch_ = std::max(highest_epoch_, page.epoch);
  return page;
}

// A page may have pending changes, or come from a deposed leader. So it counts only once that epoch has
// committed a write that was sent after it. Later pages bring that news, and nothing waits for it but the
// last.
Entries RegionReader::entries(host::AskRecords question) {
  const host::AskRecords only_news{.region = question.region, .first = 1, .last = 0};
  Entries sure;
  std::optional<std::uint64_t> sure_until = question.first;
  std::deque<host::RecordPage> unsure;
  std::optional<NodeId> leader = leader_of(question.region, Instant::min());
  std::string trouble;
  for (Instant advanced = now(); sure_until;) {
    if (now() - advanced > patience_) {
      client_.require_accepted();
      throw Error("region {} can't be backed up: {}", region_name(question.region), trouble);
    }
    const std::optional<std::uint64_t> next = unsure.empty() ? sure_until : unsure.back().next;
    question.first = next.value_or(0);
    if (!next) std::this_thread::sleep_for(kPollGap);
    auto answer = ask(leader, next ? question : only_news);
    auto* page = std::get_if<host::RecordPage>(&answer);
    trouble =
        page != nullptr ? "its leader can't commit, or can't read its disk" : std::get<std::string>(answer);
    if (page == nullptr || (!unsure.empty() && unsure.back().epoch != page->epoch)) {
      unsure.clear();
      std::this_thread::sleep_for(kPollGap);
      leader = leader_of(question.region, now());
      continue;
    }
    for (; !unsure.empty() && unsure.front().read_at < page->committed_at; unsure.pop_front()) {
      if (std::exchange(sure_until, unsure.front().next) != unsure.front().next) advanced = now();
      std::ranges::move(unsure.front().entries, std::back_inserter(sure));
    }
    // One that is cut off from its members goes on answering.
    if (!unsure.empty() && page->read_at - unsure.front().read_at > kPageTimeout)
      leader = leader_of(question.region, now() - kSurveyTimeout);
    if (next) unsure.push_back(std::move(*page));
  }
  return sure;
}

Bytes RegionReader::dossier(VehicleId vehicle) {
  std::optional<link::Reply> reply = client_.ask_any(host::AskDossier{vehicle}, patience_);
  auto* found = reply ? std::get_if<host::DossierReply>(&*reply) : nullptr;
  if (found == nullptr) throw Error("the holder of vehicle {:016x} does not answer", raw(vehicle));
  return std::move(found->dossier);
}

Epoch RegionReader::highest_epoch() {
  const std::scoped_lock lock(mutex_);
  return highest_epoch_;
}

}  // namespace harborline::backup
