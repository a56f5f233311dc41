// An operator's vouch restarts a stuck region from the newest copy within reach. It is the one step that can
// lose a commit: one that only the disks out of reach had.
#include <functional>

#include "base/codec.h"
#include "base/error.h"
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {
namespace {

// The members that are gone may have used epochs and generations that nobody within reach has heard of. A
// vouch leaps over them, so that frame numbers still rise and a member that returns finds itself left out.
constexpr std::uint32_t kVouchLeap = 1000;

using Endorsement = std::pair<const NodeId, Following::Endorsement>;

std::optional<Version> version_at(const Endorsement& entry) { return version_in(entry.second.doubt); }

bool has_sound_disk(const Endorsement& entry) { return entry.second.sender.vote().is_stored; }

}  // namespace

std::string Replica::vouch(VouchRecord record) {
  if (is_served(context_.now)) throw Error("the region is being served, so there is nothing to vouch for");
  const auto* following = std::get_if<Following>(&role_);
  const auto hears = [following](const auto& which) {
    return following && std::ranges::any_of(following->endorsements, which);
  };
  if (const auto& failure = context_.disk.failure(); failure && !hears(has_sound_disk))
    throw Error("this node's disk has failed ({}), and it reaches no member whose disk works", *failure);
  if (!has_copy_ && !hears([](const Endorsement& entry) { return version_at(entry).has_value(); }))
    return found_afresh(std::move(record));
  pb::Message message;
  write(record, *message.mutable_vouch());
  for (const NodeId member : other_members()) send(member, message);
  start_vouching(std::move(record));
  return "the region restarts in about a second, from the newest copy within reach";
}

void Replica::on_vouch(NodeId from, VouchRecord record) {
  if (std::holds_alternative<Out>(role_)) return;
  if (!is_served(context_.now)) return start_vouching(std::move(record));
  pb::Message reply;
  reply.mutable_served();
  send(from, std::move(reply));
}

// Every member within reach gives up, and so tells the others what it has.
void Replica::start_vouching(VouchRecord record) {
  if (context_.disk.failure() && has_copy_) send_rescue();
  if (vouching_ || context_.disk.failure()) return;
  note(fmt::format("{} vouches for the disks within reach: {}", record.by, record.reason));
  vouching_ = {std::move(record), context_.now + kVouchWait};
  ask_panel(panel_nodes(lineage_), {}, 0s);
  lose_leader();
}

// It may overtake the vouch itself, which comes from another member.
void Replica::on_rescue(const pb::Patch& patch) {
  const auto* following = std::get_if<Following>(&role_);
  if (following && following->given_up && !context_.disk.failure()) adopt(patch);
}

// The member with the newest copy acts. It goes on with one partner, and the region grows in the usual way.
void Replica::decide_vouch(VouchRecord record) {
  auto* following = std::get_if<Following>(&role_);
  if (!following || !following->given_up) return note("the vouch is dropped: the region has a leader");
  auto& heard = following->endorsements;
  for (const Endorsement& entry : heard) {
    if (!has_sound_disk(entry) && read(entry.second.doubt.version()).record() > copy_.version().record())
      return note(fmt::format("the vouch is dropped: the newer copy of {} has not come", name(entry.first)));
  }
  Changes opening;
  for (const NodeId member : other_members()) {
    if (!heard.contains(member))
      opening.push_back({{Table::kPassedOver, raw(member)}, encode(!is_in_every_quorum())});
  }
  std::erase_if(heard, std::not_fn(has_sound_disk));
  const auto partner = std::ranges::max_element(heard, {}, version_at);
  if (!has_copy_ || (partner != heard.end() &&
                     std::pair(version_at(*partner), context_.self) > std::pair(version(), partner->first)))
    return;

  Epoch highest = promise_;
  record.given_up = other_members();
  for (const Endorsement& entry : heard) {
    highest = std::max(highest, Epoch{entry.second.doubt.promise()});
    if (version_at(entry)) std::erase(record.given_up, entry.first);
  }
  const std::optional<Sender> second =
      partner != heard.end() ? std::optional(partner->second.sender) : std::nullopt;
  leap_over(highest);
  if (second) roster_.nodes.push_back(second->node);
  note(fmt::format("restarts from this disk, on {}'s word", record.by));
  Leading& leading = lead_on_word(std::move(record), false, std::move(opening));
  if (second) {
    leading.peers.front().heard(*second, 0);
    leading.peers.front().admit_at_beat = 0;
    leading.peers.front().version = version();
  }
  progress(leading);
}

// Flags come back from the rows. Serials skip, since nobody knows which the lost dossiers had used.
std::string Replica::found_afresh(VouchRecord record) {
  const auto* following = std::get_if<Following>(&role_);
  std::vector<NodeId> unheard = other_members();
  std::erase_if(unheard, [&](NodeId node) {
    if (knows_no_member()) return consulted_.contains(node);
    return context_.environment.is_revoked(node) ||
           (following && following->endorsements.contains(node) &&
            !following->endorsements.at(node).sender.vote().is_unread());
  });
  if (const auto& failure = context_.disk.failure()) throw Error("this node's disk has failed: {}", *failure);
  if (!unheard.empty()) {
    throw Error(
        "no disk within reach has a copy of the region, but {} may: start them, restore a member's data, "
        "however old, or replace them",
        names(unheard));
  }
  note(fmt::format("begins again with no records, on {}'s word: {}", record.by, record.reason));
  record.given_up = other_members();
  leap_over(promise_);
  has_copy_ = true;
  progress(lead_on_word(record, true, {{{Table::kAcceptedLoss}, encode(record.time)}}));
  return "every copy is lost, so the region begins with only the flags that nodes have in their rows";
}

// And over the leaps of the vouches and restarts that this copy has missed.
void Replica::leap_over(Epoch highest) {
  const std::uint32_t leap =
      kVouchLeap + raw(std::max({highest, fence_, hearing_.highest_epoch()})) - raw(highest);
  promise_ = Epoch{raw(highest) + leap};
  roster_ = {roster_.generation + leap, {context_.self}};
}

Leading& Replica::lead_on_word(VouchRecord record, bool is_afresh, Changes opening) {
  const bool needs_grant = !record.is_forced && can_outlast_members(context_.panel);
  std::ranges::move(vouch_for_own_copy(std::move(record)), std::back_inserter(opening));
  const std::uint64_t nonce = context_.environment.random();
  add_takeover(promise_, nonce, copy_.version(), pb::Lineage::VOUCHED, lineage_);
  lineage_.set_awaits_panel(false);
  begin_doubt(is_afresh, opening);
  Leading& leading = lead(std::move(opening));
  leading.awaits_grant = needs_grant;
  ask_panel(panel_nodes(lineage_), claim(nonce), 0s);
  return leading;
}

// The claim brings the fence. It leaves only once this disk has the vouch, so no fence stands for nothing.
bool Replica::awaits_grant(Leading& leading) {
  if (!leading.awaits_grant) return false;
  const pb::Marks marks = claim(lineage_.takeovers().rbegin()->nonce());
  leading.awaits_grant =
      can_outlast_members(context_.panel) &&
      hearing_.granting(context_.panel, marks.claim(), Instant::min()).size() < most_of(context_.panel);
  if (leading.awaits_grant) ask_panel(panel_nodes(lineage_), marks, kPanelRetry);
  return leading.awaits_grant;
}

void Replica::raise_fence(Epoch fence) {
  fence_ = std::max(fence_, fence);
  if (!is_fenced() || !(std::holds_alternative<Leading>(role_) || std::holds_alternative<Standing>(role_)))
    return;
  note("steps aside, as a vouch has restarted the region without this copy");
  lose_leader();
}

Changes Replica::vouch_for_own_copy(VouchRecord record) const {
  record.disk = context_.self;
  record.epoch = copy_.version().epoch;
  record.sequence = copy_.version().sequence;
  Changes changes{{{Table::kVouch, raw(promise_)}, stored(record)}, {{Table::kLoss}, std::nullopt}};
  if (state().contains({Table::kLoss})) changes.push_back({{Table::kAcceptedLoss}, encode(record.time)});
  return changes;
}

std::vector<NodeId> Replica::passed_over() const {
  std::vector<NodeId> nodes;
  for (auto entry = state().lower_bound({Table::kPassedOver});
       entry != state().end() && entry->first.table == Table::kPassedOver; ++entry)
    nodes.push_back(static_cast<NodeId>(entry->first.id));
  return nodes;
}

// One of a pair has none, since it counts on being in every quorum.
bool Replica::has_lease(NodeId passed_over) const {
  return decode<bool>(state().at({Table::kPassedOver, raw(passed_over)})).value_or(false);
}

// A member that was passed over answers vehicles until it learns of the vouch, or its lease ends.
Changes Replica::forget_the_silenced(const Leading& leading) const {
  Changes changes;
  for (const NodeId node : passed_over()) {
    const auto known = generations_.find(node);
    if ((known != generations_.end() && known->second >= roster_.generation) ||
        (has_lease(node) ? context_.now - leading.leases_from >= kSurelySilentAfter
                         : context_.environment.is_revoked(node)))
      changes.push_back({{Table::kPassedOver, raw(node)}, std::nullopt});
  }
  return changes;
}

bool Replica::is_served(Instant now) const {
  if (const auto* leading = std::get_if<Leading>(&role_)) {
    const Duration interval = is_idle(*leading, now) ? kPulse : 0s;
    return leading->last_commit_started && now - *leading->last_commit_started < interval + kServed;
  }
  const auto* following = std::get_if<Following>(&role_);
  return following && following->heard_at && !following->given_up && !following->tested_disk;
}

}  // namespace harborline::replica
