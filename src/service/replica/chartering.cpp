// A restart by a bare majority hears from those members, and from most of the panel. One of their disks may
// be old. So whatever it must not miss is first *published*: stored by the wider quorum of members, or else
// marked on enough of the panel. That is each new roster, each new charter, each epoch past the charter's
// last, and each flag, decision and entry of the audit.
#include "base/contains.h"
#include "base/error.h"
#include "replica/replica.h"

namespace harborline::replica {
namespace {

// A charter allows for this many takeovers, and is renewed after half of them. More ride out a longer absence
// of both the panel and two members. A restart by a majority skips what is left, of an incarnation's 262,144.
constexpr std::uint32_t kEpochsOfEra = 200;
// After such a restart it allows for only this many, and two more for each takeover since. More ride out more
// trouble just then, and take fewer restarts to pass the leap of a vouch that knows of none.
constexpr std::uint32_t kEpochsAfterRestart = 20;

std::uint32_t length_of_era(Epoch epoch, const pb::Lineage& lineage) {
  const std::uint32_t restart = raw(latest_takeover(pb::Lineage::MAJORITY, lineage));
  return restart == 0 ? kEpochsOfEra
                      : std::min(kEpochsAfterRestart + 2 * (raw(epoch) - restart), kEpochsOfEra);
}

bool has_panel(const pb::Charter& charter) { return !charter.panel().empty(); }

// A charter that is announced here may be in force elsewhere.
bool holds_for_each_panel(const pb::Lineage& lineage, const auto& holds) {
  return holds(panel_in(lineage.charter())) &&
         (!lineage.has_next_charter() || holds(panel_in(lineage.next_charter())));
}

}  // namespace

// A first charter is in force as soon as it is committed.
bool Replica::is_past_era(const pb::Lineage& lineage) const {
  const pb::Charter& charter = has_panel(lineage.charter()) ? lineage.charter() : lineage.next_charter();
  return has_panel(charter) && raw(promise_) > charter.last_epoch();
}

pb::Marks Replica::claim(std::uint64_t nonce) const {
  pb::Marks marks;
  marks.mutable_claim()->set_epoch(raw(promise_));
  marks.mutable_claim()->set_nonce(nonce);
  return marks;
}

// A grant from before the promises stood may have been overtaken by a whole restart, which an old disk hides.
bool Replica::is_granted(const Standing& standing, const Promises& promises, std::uint32_t round) const {
  const pb::Patch* newest = newest_patch(promises);
  const Version copy = newest != nullptr ? read(newest->version()) : copy_.version();
  return round > 0 && holds_for_each_panel(lineage_after(promises), [&](const Panel& panel) {
           const Instant stood_at = standing.rounds_began.at(round - 1);
           return hearing_.bear_out(hearing_.granting(panel, claim(standing.nonce).claim(), stood_at), panel,
                                    copy);
         });
}

// A cluster file that has given up the charter's panel has the fences of any earlier vouch.
bool Replica::has_heard_panel(const pb::Lineage& lineage) const {
  const auto is_heard = [this](const Panel& panel) {
    return !can_outlast_members(panel) || hearing_.has_most(panel, context_.now);
  };
  return is_heard(panel_in(lineage.charter())) || is_heard(context_.panel);
}

// A quorum of restarted members gives the panel a moment to tell of a vouch, and then goes on with no weight.
bool Replica::has_waited_for_panel(std::span<const Vote> votes, std::optional<Instant>& since) {
  if (!roster_.is_quorum(votes) || roster_.has_recovered_majority(votes)) {
    since.reset();
    return true;
  }
  since = since.value_or(context_.now);
  if (has_heard_panel(lineage_)) return true;
  ask_panel(panel_nodes(lineage_), {}, kPanelRetry);
  return context_.now - *since >= kConsultFor;
}

// What was published to an earlier roster is sure to be only in a copy that has this one in force.
bool Replica::has_copy_of_roster() const {
  return has_copy_ && membership_.roster.generation == roster_.generation;
}

// The epoch above which to stand, once these members have waited long enough for the others. A node that is
// joining gives no such vote, and counts only once it has promised.
std::optional<Epoch> Replica::await_panel(std::span<const Vote> votes, std::optional<Instant>& since) {
  const bool is_wanted = has_panel(lineage_.charter()) && !membership().has_recovered_majority(votes) &&
                         roster_.has_sound_majority(votes);
  if (is_wanted) ask_panel(panel_nodes(lineage_), {}, kPanelRetry);
  const auto bears_out = [this](const Panel& panel) {
    return hearing_.bear_out(hearing_.present(panel, context_.now), panel, copy_.version());
  };
  if (!is_wanted || !has_copy_of_roster() || !holds_for_each_panel(lineage_, bears_out)) {
    since.reset();
    return std::nullopt;
  }
  since = since.value_or(context_.now);
  if (context_.now - *since < kAwaitMembers) return std::nullopt;
  return std::max(end_of_eras(lineage_), hearing_.highest_epoch());
}

bool Replica::may_restart_from(const pb::Lineage& lineage) const {
  return has_copy_of_roster() && promise_ > end_of_eras(lineage);
}

// Its members would never have an election otherwise, since they still hear this candidate.
bool Replica::should_make_way_for_restart(const Standing& standing, std::span<const Vote> votes,
                                          const pb::Lineage& lineage) {
  const bool is_ordinary = membership().has_recovered_majority(votes) && !is_past_era(lineage);
  if (context_.now - standing.since < kLongestCandidacy || !is_synced() || !has_panel(lineage.charter()) ||
      is_ordinary || !membership().has_sound_majority(votes))
    return false;
  if (is_past_era(lineage_)) outbid_by_ = std::max(outbid_by_, end_of_eras(lineage));
  return true;
}

// A revoked node answers no restart, so it is as good as one that knows.
bool Replica::is_wide(std::vector<Vote> votes) const {
  for (const NodeId member : roster_.nodes) {
    if (context_.environment.is_revoked(member) && !contains(votes, member, &Vote::node))
      votes.push_back({member});
  }
  return !has_panel(lineage_.charter()) || roster_.is_wide(votes);
}

bool Replica::is_enough_of_panel(std::size_t nodes) const {
  const Panel panel = panel_in(lineage_.charter());
  const auto is_revoked = [this](NodeId node) { return context_.environment.is_revoked(node); };
  return nodes + std::ranges::count_if(panel, is_revoked) >= enough_of(panel);
}

// The charter's panel, less those that are revoked.
Panel Replica::living_panel() const {
  Panel panel = panel_in(lineage_.charter());
  std::erase_if(panel, [this](NodeId node) { return context_.environment.is_revoked(node); });
  return panel;
}

// The panel is troubled only if the members that are not late would be too few.
void Replica::fall_back_on_panel(const Leading& leading, pb::Marks marks) {
  std::vector votes{self().vote()};
  for (const Peer& peer : leading.peers) {
    if (peer.life && !peer.is_late(context_.now) && peer.vote() == Vote{peer.node})
      votes.push_back(peer.vote());
  }
  if (!is_wide(votes)) ask_panel(living_panel(), std::move(marks), kPanelRetry);
}

bool Replica::could_publish(const Leading& leading, const std::vector<Vote>& answering) {
  if (is_wide(answering) || is_enough_of_panel(hearing_.present(living_panel(), context_.now).size()))
    return true;
  fall_back_on_panel(leading, {});
  return false;
}

// A node whose claim is no later than this epoch shows the floor to any later claimant.
bool Replica::publish(const Leading& leading, Version version) {
  std::vector votes{self().vote()};
  for (const Peer& peer : leading.peers) {
    if (peer.version >= version && peer.vote() == Vote{peer.node} && !peer.only_heard)
      votes.push_back(peer.vote());
  }
  const auto has_floor = [&](const pb::Marks& marks) {
    return read(marks.floor()) >= version && marks.claim().epoch() <= raw(promise_);
  };
  if (is_wide(votes) || is_enough_of_panel(hearing_.count(living_panel(), has_floor))) return true;
  pb::Marks marks;
  write(version, *marks.mutable_floor());
  fall_back_on_panel(leading, std::move(marks));
  return false;
}

bool Replica::is_publishing(const Leading& leading) const {
  return leading.unpublished && has_panel(lineage_.charter()) && context_.now >= leading.publish_from;
}

// A floor must be a committed version, so this waits for the commit.
void Replica::publish_records(Leading& leading) {
  if (!leading.unpublished || version_in(committed_) < leading.unpublished) return;
  if (!has_panel(lineage_.charter()) || (is_publishing(leading) && publish(leading, *leading.unpublished)))
    leading.unpublished.reset();
}

bool Replica::has_published() const {
  const auto* leading = std::get_if<Leading>(&role_);
  return leading && !leading->unpublished;
}

void Replica::hasten_publishing() {
  auto& leading = std::get<Leading>(role_);
  leading.publish_from = context_.now;
  progress(leading);
}

bool Replica::lacks_charter() const {
  return lineage_.has_next_charter() || panel_in(lineage_.charter()) != context_.panel;
}

// Most of a new panel first gets a floor, which shows that it runs. A large city's first is taken on trust,
// since all its leaders would call those few nodes just as it starts.
void Replica::renew_charter(Leading& leading) {
  const auto has_floor = [](const pb::Marks& marks) { return marks.has_floor(); };
  Panel panel = context_.panel;
  const bool is_trusted = panel.empty() || (!has_panel(lineage_.charter()) &&
                                            context_.environment.layout().active.size() > panel.size());
  if (lacks_charter() && !is_trusted &&
      (!hearing_.has_most(panel, context_.now) || hearing_.count(panel, has_floor) < most_of(panel))) {
    pb::Marks marks;
    write(leading.announced, *marks.mutable_floor());
    ask_panel(panel, std::move(marks), kPulse);
    panel = panel_in(lineage_.charter());
  }
  const std::uint32_t era = length_of_era(promise_, lineage_);
  const bool runs_low = !panel.empty() && raw(promise_) + era / 2 > lineage_.charter().last_epoch();
  if (!runs_low && panel == panel_in(lineage_.charter())) return;
  pb::Charter& next = *lineage_.mutable_next_charter();
  for (const NodeId node : panel) next.add_panel(raw(node));
  next.set_last_epoch(std::max(raw(promise_) + era, lineage_.charter().last_epoch()));
  commit_membership(leading, membership_);
}

void Replica::complete_change(Leading& leading) {
  if (!membership_.next.empty()) return commit_membership(leading, membership_.done());
  *lineage_.mutable_charter() = lineage_.next_charter();
  lineage_.clear_next_charter();
  commit_membership(leading, membership_);
}

// Returns the epoch above which the leader must stand again, if the panel has given it cause.
std::optional<Epoch> Replica::heed_panel(const Leading& leading) {
  if (leading.pending || context_.retiring) return std::nullopt;
  if (lineage_.awaits_panel()) {
    if (has_heard_panel(lineage_)) return promise_;
    ask_panel(panel_nodes(lineage_), {}, kPanelRetry);
  }
  // A claim that came to nothing keeps the panel from counting for any earlier epoch.
  if ((is_changing() || is_publishing(leading)) && hearing_.highest_epoch() > promise_ &&
      hearing_.has_most(panel_in(lineage_.charter()), context_.now))
    return hearing_.highest_epoch();
  return std::nullopt;
}

}  // namespace harborline::replica
