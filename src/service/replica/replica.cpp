// A replica's dispatch, its knowledge of the roster, and its way to the disk and the wire.
#include "replica/replica.h"

#include "base/codec.h"
#include "base/error.h"
#include "base/overloaded.h"
#include "replica/timing.h"

namespace harborline::replica {

Replica::Replica(Context& context, StoredReplica stored)
    : context_(context), region_(stored.region), preferred_(context.environment.preferred_nodes(region_)) {
  if (std::optional<Header> header = decode_header(stored.header)) {
    blank_ = false;
    has_copy_ = header->version.has_value();
    promise_ = header->promise;
    membership_ = std::move(header->membership);
    roster_ = membership_.roster;
    if (header->version) copy_ = Copy(*header->version, std::move(stored.state));
    leader_epoch_ = copy_.version().epoch;
  } else if (!stored.header.empty()) {
    note("its stored header is unreadable, so it counts as blank");
  }
  if (has_copy_) start_recovery();
}

void Replica::receive(NodeId from, Message message) {
  if (std::holds_alternative<Inquiry>(message.body)) tolerance_.restarted(from);
  tolerance_.heard(from, context_.now);
  absent_since_.erase(from);
  if (message.roster.is_newer_than(roster_)) learn(message.roster);
  if (const auto* inquiry = std::get_if<Inquiry>(&message.body)) return on_inquiry(from, *inquiry);
  if (std::holds_alternative<Invite>(message.body)) return on_invite(from);

  // A blank member may not know its seat yet, and an invited node has none.
  const bool needs_seat =
      !std::holds_alternative<Answer>(message.body) && !std::holds_alternative<Accept>(message.body);
  const std::optional<Seat> seat = roster_.seat_of(from);
  if (!needs_seat || (seat && seat == message.roster.seat_of(from))) {
    dispatch(from, std::move(message));
  } else if (roster_.is_newer_than(message.roster)) {
    send(from, Unseated{});
  }
}

// A roster exists only once the replacement that led to it is committed, so any copy of it can be believed.
void Replica::learn(const Roster& roster) {
  const std::optional<Seat> old_seat = roster_.seat_of(context_.self);
  const std::optional<Seat> seat = roster.seat_of(context_.self);
  roster_ = roster;
  if (leader_ && !roster_.seat_of(*leader_)) leader_.reset();
  if (context_.disk.failure()) return;
  if (!seat) {
    leave();
  } else if (seat != old_seat || std::holds_alternative<Recovering>(role_)) {
    start_recovery();
  }
}

// The header stays, to send a member that returns even later on to the newer roster.
void Replica::leave() {
  role_ = Out{};
  leader_.reset();
  if (!has_copy_) return;
  note(fmt::format("has moved to {}, so this copy is erased", names(roster_.nodes())));
  has_copy_ = false;
  copy_ = {};
  membership_ = {roster_};
  store_header_alone();
}

void Replica::dispatch(NodeId from, Message message) {
  auto* recovering = std::get_if<Recovering>(&role_);
  auto* following = std::get_if<Following>(&role_);
  auto* standing = std::get_if<Standing>(&role_);
  auto* leading = std::get_if<Leading>(&role_);
  const bool votes = following || standing || leading;
  std::visit(
      Overloaded{[&](const Append& append) {
                   if (votes) return on_append(from, append, std::move(message.changes));
                   hear_leader(from, append.patch.version.epoch, append.stalled, kSilence);
                   if (context_.disk.failure()) send(from, Resign{});
                 },
                 [&](const Ack& ack) {
                   if (leading) on_ack(*leading, from, ack);
                 },
                 [&](const Refusal& refusal) {
                   if (standing || leading) on_refusal(from, refusal);
                 },
                 [&](const Doubt& doubt) {
                   if (following) on_doubt(*following, from, doubt);
                   if (standing) send(from, Alive{promise_, context_.now - standing->since >= kStall});
                   if (leading) send(from, Alive{promise_, is_stalled(*leading)});
                 },
                 [&](const Alive& alive) {
                   if (following) hear_leader(from, alive.epoch, alive.stalled, kRetry);
                 },
                 [&](const Prepare& prepare) {
                   if (votes) on_prepare(from, prepare);
                 },
                 [&](const Promise& promise) {
                   if (standing && promise.nonce == standing->nonce)
                     on_promise(from, promise, std::move(message.changes));
                 },
                 [&](const Handover& handover) {
                   if (following && handover.version == copy_.version() && handover.version.epoch == promise_)
                     stand(promise_, fmt::format("{} hands over", name(from)));
                 },
                 [&](const Answer& answer) {
                   if (recovering) on_answer(*recovering, from, answer, std::move(message.changes));
                 },
                 [&](Accept) {
                   if (leading) leading->accepted = from;
                 },
                 [&](Resign) {
                   if (following && leader_ == from) lose_leader();
                   if (leading) on_resign(*leading, from);
                 },
                 [&](const VouchRecord& record) {
                   if (recovering || votes) start_vouching(record);
                 },
                 [](const auto&) {}},
      message.body);
}

// The write tries the disk. It also leaves a header, so that the newcomer is not taken for a lost disk while
// it catches up.
void Replica::on_invite(NodeId from) {
  const bool able = fitness() == Fitness::kFit && context_.now - context_.started >= kSteady;
  if (!able || !std::holds_alternative<Out>(role_) || !is_synced()) return;
  membership_ = {roster_};
  store_header_alone();
  send_once_synced(from, Accept{});
}

void Replica::synced() {
  if (!is_synced()) return;
  for (Held& held : std::exchange(held_, {})) {
    if (held.kind == Body(Accept{}).index() && fitness() != Fitness::kFit) continue;
    context_.environment.send(held.to, region_, std::move(held.message));
  }
  if (std::holds_alternative<Standing>(role_) && membership_.voters_besides(context_.self).empty()) lead();
  if (auto* leading = std::get_if<Leading>(&role_)) progress(*leading);
}

void Replica::disk_failed() {
  held_.clear();
  if (std::holds_alternative<Out>(role_)) return;
  role_ = Out{};
  if (leader_ == context_.self) leader_.reset();
  note("steps aside, as the disk has failed");
  for (const NodeId voter : membership_.voters_besides(context_.self)) send(voter, Resign{});
}

void Replica::expect() {
  if (roster_.seats.empty() && std::holds_alternative<Out>(role_) && !context_.disk.failure())
    start_recovery();
}

void Replica::placement_changed() { preferred_ = context_.environment.preferred_nodes(region_); }

void Replica::tick() {
  std::visit(Overloaded{[](Out) {}, [this](Recovering& recovering) { tick(recovering); },
                        [this](Following& following) { probe(following); },
                        [this](Standing& standing) { tick(standing); },
                        [this](Leading& leading) { progress(leading); }},
             role_);
}

Instant Replica::deadline() const {
  return std::visit(Overloaded{[](Out) { return Instant::max(); },
                               [this](const Leading& leading) { return deadline(leading); },
                               [](const auto& role) { return role.wake_at; }},
                    role_);
}

std::optional<Version> Replica::version() const {
  return has_copy_ ? std::optional(copy_.version()) : std::nullopt;
}

// A replica that is not behind is told the version alone.
Replica::Offer Replica::offer_since(std::optional<Version> base) const {
  if (base) {
    base = std::min(*base, copy_.version());
    if (auto keys = copy_.keys_since(*base)) return {{base, copy_.version(), membership_}, std::move(*keys)};
  }
  return {{std::nullopt, copy_.version(), membership_}, copy_.all_keys()};
}

// Moves to a higher version, with the promise that it implies. False if the patch is for another base.
bool Replica::adopt(const Patch& patch, Changes changes) {
  if (version() >= patch.version) return true;
  if (patch.base && patch.base != version()) return false;
  if (patch.base) {
    copy_.advance(patch.version, changes);
  } else {
    changes = copy_.replace(patch.version, std::move(changes));
  }
  promise_ = std::max(promise_, patch.version.epoch);
  membership_ = patch.membership;
  const bool first_copy = !std::exchange(has_copy_, true);
  store(std::move(changes), first_copy);
  return true;
}

void Replica::store(Changes changes, bool wipe) {
  blank_ = false;
  DiskWrite write{
      .region = region_, .wipe = wipe, .header = encode(Header{kFormat, promise_, version(), membership_})};
  if (!changes.empty()) write.changes = std::make_shared<const Changes>(std::move(changes));
  last_write_ = context_.disk.write(std::move(write), context_.now);
}

void Replica::send(NodeId to, const Body& body, const std::vector<Key>& keys) {
  context_.environment.send(to, region_, encode_message(roster_, body, copy_, keys));
}

// For whatever another replica will rely on: it must still be true after a power cut.
void Replica::send_once_synced(NodeId to, const Body& body, const std::vector<Key>& keys) {
  if (is_synced()) return send(to, body, keys);
  std::erase_if(held_, [&](const Held& held) { return held.to == to && held.kind == body.index(); });
  held_.push_back({to, body.index(), encode_message(roster_, body, copy_, keys)});
}

Fitness Replica::fitness() const {
  if (context_.disk.failure()) return Fitness::kFailedDisk;
  if (context_.retiring) return Fitness::kRetiring;
  return context_.disk.is_slow(context_.now) ? Fitness::kSlowDisk : Fitness::kFit;
}

}  // namespace harborline::replica
