// An old disk looks just like a good one. Whatever this replica pledged before it started, the member that
// asked for the pledge had synced first, so hearing afresh from every other member restores it.
#include "base/error.h"
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {
namespace {

// A node that knows no roster asks this many of the preferred nodes. Members elsewhere find it by themselves.
constexpr std::size_t kNodesAskedBlindly = 2 * kReplicas;

}  // namespace

Recovering& Replica::start_recovery() {
  if (leader_ == context_.self) leader_.reset();
  // The first questions wait for a tick, so that constructing the registers sends nothing.
  return role_.emplace<Recovering>(Recovering{
      .nonce = context_.environment.random(), .interval = kProbeInterval, .wake_at = context_.now});
}

void Replica::tick(Recovering& recovering) {
  if (recovering.vouching && context_.now >= recovering.vouching->decide_at) {
    VouchRecord record = std::move(recovering.vouching->record);
    recovering.vouching.reset();
    return decide_vouch(recovering, std::move(record));
  }
  inquire(recovering);
  if (roster_.seats.size() == 1) advance_recovery(recovering);
}

void Replica::inquire(Recovering& recovering) {
  std::vector<NodeId> nodes = roster_.seats.empty() ? preferred_ : roster_.nodes();
  nodes.resize(std::min(nodes.size(), kNodesAskedBlindly));
  std::erase(nodes, context_.self);
  for (const NodeId node : nodes) send(node, Inquiry{recovering.nonce});
  recovering.fetching = false;
  recovering.interval = std::min(2 * recovering.interval, kLongestRetry);
  recovering.wake_at = context_.now + recovering.interval;
}

void Replica::on_inquiry(NodeId from, const Inquiry& inquiry) {
  if (std::holds_alternative<Following>(role_) && leader_ == from) lose_leader();

  // Hearsay is not passed on, or two recovering replicas would keep it alive between them.
  const bool served = !std::holds_alternative<Recovering>(role_) && is_served(context_.now);
  Answer answer{inquiry.nonce, blank_, served, promise_, settled()};
  Offer offer = offer_since(inquiry.fetch ? inquiry.version : version());
  if (has_copy_) answer.patch = std::move(offer.patch);
  if (context_.disk.failure()) {
    send(from, answer, offer.keys);  // Memory has all that this replica pledged, and it will pledge no more.
  } else {
    send_once_synced(from, answer, offer.keys);
  }

  // After a power cut, the last node to start needn't wait for the others' next questions.
  auto* recovering = std::get_if<Recovering>(&role_);
  if (recovering && roster_.seat_of(from) && !recovering->answers.contains(from) &&
      recovering->interval > kRetry) {
    recovering->interval = kProbeInterval;
    inquire(*recovering);
  }
}

void Replica::on_answer(Recovering& recovering, NodeId from, const Answer& answer, Changes changes) {
  if (answer.nonce != recovering.nonce || !roster_.seat_of(from)) return;
  const bool is_fetched = answer.patch && answer.patch->base != answer.patch->version;
  // While a fetch is under way the other answers stand still, or a busy leader would keep outdating it.
  if (recovering.fetching && !is_fetched && newest_copy(recovering) != from) return;
  recovering.answers.insert_or_assign(from, answer);
  if (answer.served) recovering.served_at = context_.now;
  if (is_fetched && obstacle(recovering) == Obstacle::kNone) adopt(*answer.patch, std::move(changes));
  advance_recovery(recovering);
}

void Replica::advance_recovery(Recovering& recovering) {
  const std::optional<NodeId> newest = newest_copy(recovering);
  if (!newest || obstacle(recovering) != Obstacle::kNone) return;
  if (version_at(recovering, *newest) > version()) {
    if (std::exchange(recovering.fetching, true)) return;
    send(*newest, Inquiry{recovering.nonce, true, version()});
    recovering.fetch_patience = std::clamp(2 * recovering.fetch_patience, kLongestRetry, kLongestFetch);
    recovering.wake_at = context_.now + recovering.fetch_patience;
    return;
  }
  if (const Epoch promise = highest_promise(recovering); promise > promise_) {
    promise_ = promise;
    store();
  }
  note(fmt::format("recovered, at epoch {} and sequence {}", raw(copy_.version().epoch),
                   copy_.version().sequence));
  // All three may be recovering together, and the preferred one should win.
  const bool outranked = std::ranges::any_of(roster_.seats, [this](const Seat& seat) {
    return rank_of(seat.node, preferred_) < rank_of(context_.self, preferred_);
  });
  lose_leader(outranked ? kPatience : Duration{});
}

Replica::Obstacle Replica::obstacle(const Recovering& recovering) const {
  const std::optional<Seat> seat = roster_.seat_of(context_.self);
  if (!seat || !unheard(recovering).empty()) return Obstacle::kUnheard;
  // Two lost disks may have been the only two with the last commit.
  if (blanks(recovering).size() > 1) return Obstacle::kBlanks;
  const std::optional<NodeId> newest = newest_copy(recovering);
  if (!newest) return Obstacle::kNoCopy;

  const auto answer = recovering.answers.find(*newest);
  const Patch own{.membership = membership_};
  const Roster& roster =
      (answer == recovering.answers.end() ? own : answer->second.patch.value_or(own)).membership.roster;
  if (roster.generation + 1 < roster_.generation) return Obstacle::kNoCopy;

  // A newcomer votes only once both survivors hold its roster. Otherwise one of them could lose its disk,
  // recover from the old members, and miss what it had committed with the newcomer.
  Generation admitted = settled();
  for (const auto& [node, other] : recovering.answers) admitted = std::max(admitted, other.settled);
  const bool may_vote = admitted >= seat->since && roster.seat_of(context_.self) == seat;
  return may_vote ? Obstacle::kNone : Obstacle::kNotAdmitted;
}

std::vector<NodeId> Replica::unheard(const Recovering& recovering) const {
  std::vector<NodeId> nodes = roster_.nodes();
  std::erase_if(nodes,
                [&](NodeId node) { return node == context_.self || recovering.answers.contains(node); });
  return nodes;
}

std::vector<NodeId> Replica::blanks(const Recovering& recovering) const {
  std::vector<NodeId> nodes;
  if (blank_) nodes.push_back(context_.self);
  for (const auto& [node, answer] : recovering.answers) {
    if (answer.blank) nodes.push_back(node);
  }
  return nodes;
}

std::optional<Version> Replica::version_at(const Recovering& recovering, NodeId node) const {
  if (node == context_.self) return version();
  const auto answer = recovering.answers.find(node);
  if (answer == recovering.answers.end()) return std::nullopt;
  const std::optional<Patch>& patch = answer->second.patch;
  return patch ? std::optional(patch->version) : std::nullopt;
}

// Ties go by the roster's order, so that members with the same answers choose alike.
std::optional<NodeId> Replica::newest_copy(const Recovering& recovering) const {
  std::optional<NodeId> newest;
  std::optional<Version> highest;
  for (const Seat& seat : roster_.seats) {
    if (const std::optional<Version> held = version_at(recovering, seat.node); held > highest) {
      newest = seat.node;
      highest = held;
    }
  }
  return newest;
}

Epoch Replica::highest_promise(const Recovering& recovering) const {
  Epoch highest = promise_;
  for (const auto& [node, answer] : recovering.answers) highest = std::max(highest, answer.promise);
  return highest;
}

// The newest generation that this replica knows every survivor to have synced.
Generation Replica::settled() const {
  const Roster& roster = membership_.roster;
  const std::optional<Seat> seat = roster.seat_of(context_.self);
  if (!has_copy_ || !seat) return 0;
  const bool sole_survivor = roster.seats.size() < kReplicas;
  // A newcomer gets its copy, and the next replacement begins, only after the roster is committed.
  const bool known = committed_generation_ == roster.generation || sole_survivor ||
                     seat->since == roster.generation || membership_.replacement;
  return known ? roster.generation : roster.generation - 1;
}

}  // namespace harborline::replica
