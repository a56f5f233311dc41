// A message with a large copy is sent as a manifest. Its receiver asks for the slices that it lacks, at its
// own pace, and then takes the message as one that was long on its way. Other messages pass it meanwhile.
#include "replica/replica.h"

namespace harborline::replica {
namespace {

// A smaller copy crosses sooner than its slices could be asked for.
constexpr std::size_t kLeastSlicedBytes = 32 << 10;

bool is_large(const State& state) {
  std::size_t bytes = 0;
  return std::ranges::any_of(state, [&](const auto& entry) {
    return (bytes += sizeof entry.first + entry.second.size()) >= kLeastSlicedBytes;
  });
}

}  // namespace

std::shared_ptr<const SlicedCopy> Replica::sliced_copy() {
  std::shared_ptr<const SlicedCopy> sliced = last_sliced_.lock();
  if (sliced && sliced->version == copy_.version()) return sliced;
  sliced = std::make_shared<const SlicedCopy>(copy_);
  if (!copy_.has_stubs()) last_sliced_ = sliced;
  return sliced;
}

void Replica::offer_whole(NodeId to, pb::Patch& patch) {
  if (!is_large(state())) return pack_changes(copy_.all_keys(), state(), *patch.mutable_changes());
  const Upload& upload = uploads_[to] = {sliced_copy(), context_.now + kSlicesKept};
  patch.mutable_digests()->Add(upload.copy->order.begin(), upload.copy->order.end());
  patch.set_sliced_bytes(upload.copy->bytes);
}

void Replica::keep_upload(NodeId to) {
  if (uploads_.contains(to)) uploads_.at(to).until = context_.now + kSlicesKept;
}

// Whatever its role is by now.
void Replica::on_want(NodeId from, const pb::Want& want) {
  keep_upload(from);
  const auto upload = uploads_.find(from);
  for (const Digest& digest : want.digests()) {
    const bool has_it = upload != uploads_.end() && upload->second.copy->slices.contains(digest);
    pb::Message reply;
    reply.set_slice(has_it ? upload->second.copy->slices.at(digest) : "");
    send(from, std::move(reply));
    if (!has_it) return;
  }
}

void Replica::on_manifest(NodeId from, pb::Message message) {
  if (context_.disk.failure() || patch_in(message) == nullptr) return;
  if (message.has_append()) {
    if (!roster_.has(from)) return;
    const Epoch epoch{message.append().alive().epoch()};
    if (epoch < promise_) return refuse(from, epoch);
    if (!std::holds_alternative<Out>(role_)) follow(from, epoch);
    download_.drop_offers();
  } else if (const auto* standing = std::get_if<Standing>(&role_);
             message.has_promise() && (!standing || standing->nonce != message.promise().nonce())) {
    return;
  }
  download_.add_offer(from, std::move(message), context_.now);
  if (fetch_since(std::nullopt)) use_own_slices();
}

void Replica::use_own_slices() {
  if (!download_.needs_own()) return;
  download_.add_own(sliced_copy()->slices);
  take_downloads();
}

void Replica::on_slice(NodeId from, const std::string& slice) {
  if (slice.empty()) return download_.drop_offer(from);
  // A candidate has not stalled while the copy that it needs is arriving.
  if (auto* standing = std::get_if<Standing>(&role_)) standing->since = context_.now;
  // Nor does a vouch go on without it. Once it is here, the others must have time to hear so.
  if (vouching_) vouching_->decide_at = context_.now + kVouchWait;
  download_.add_slice(slice, context_.pace, context_.now);
  take_downloads();
}

void Replica::take_downloads() {
  while (const auto whole = download_.take_whole()) receive(whole->first, whole->second);
}

void Replica::ask_for_slices() {
  auto [to, want] = download_.ask(context_.pace, context_.now);
  pb::Message message;
  *message.mutable_want() = std::move(want);
  send(to, std::move(message));
}

// A takeover mends a settled leader whose own line has narrowed. A new leader's successor would only send the
// same again.
void Replica::hear_part(NodeId from) {
  const bool is_new =
      context_.now - leader_since_ < kWarmUp + kSpeaksWithin || unrest_.is_acute(context_.now);
  if (from == leader_ && (is_new || leaders_part_at_)) leaders_part_at_ = leader_spoke_ = context_.now;
}

// Its leader may be waiting for just this replica, and any other would have to as well.
bool Replica::downloads_from_leader() const {
  if (leader_ && leaders_part_at_ && context_.now - *leaders_part_at_ < kSpeaksWithin) return true;
  return leader_ && download_.offer_of(*leader_) != nullptr &&
         (download_.is_asking() || context_.now - leader_spoke_ < kSpeaksWithin);
}

void Replica::expire_copies() {
  std::erase_if(uploads_, [this](const auto& entry) { return context_.now >= entry.second.until; });
  if (context_.now >= download_.deadline()) download_.tick(context_.now);
}

Instant Replica::copies_deadline() const {
  Instant earliest = download_.deadline();
  for (const auto& [node, upload] : uploads_) earliest = std::min(earliest, upload.until);
  return earliest;
}

}  // namespace harborline::replica
