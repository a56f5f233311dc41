#include "replica/download.h"

namespace harborline::replica {

DownloadRank Download::Offer::rank() const { return {message.append().can_wait(), missing.size()}; }

void Download::let_wait(NodeId leader, bool can_wait) {
  offers_.at(leader).message.mutable_append()->set_can_wait(can_wait);
}

void Download::add_offer(NodeId from, pb::Message message, Instant now) {
  auto& digests = *patch_in(message)->mutable_digests();
  std::vector<Digest> order(digests.begin(), digests.end());
  digests.Clear();
  offers_[from] = {std::move(message), std::move(order)};
  Slices named;
  for (auto& [node, offer] : offers_) {
    for (const Digest& digest : offer.order) {
      named.insert(slices_.extract(digest));
      if (!named.contains(digest)) offer.missing.insert(digest);
    }
  }
  slices_ = std::move(named);
  needs_own_ = true;
  forget_at_ = now + kSlicesKept;
}

void Download::drop_offer(NodeId from) {
  offers_.erase(from);
  if (request_ && request_->to == from) request_.reset();
}

// What has been asked for is on its way, and the next offer most likely names it too.
void Download::drop_offers() { offers_.clear(); }

const pb::Message* Download::offer_of(NodeId from) const {
  const auto offer = offers_.find(from);
  return offer != offers_.end() ? &offer->second.message : nullptr;
}

bool Download::strike_off(const Digest& digest) {
  std::size_t lacking = 0;
  for (auto& [node, offer] : offers_) lacking += offer.missing.erase(digest);
  return lacking > 0;
}

void Download::add_own(const Slices& own) {
  needs_own_ = false;
  for (const auto& [digest, slice] : own) {
    if (strike_off(digest)) slices_.emplace(digest, slice);
  }
}

void Download::add_slice(const std::string& slice, DownloadPace& pace, Instant now) {
  if (forget_at_ == Instant::max()) return;
  forget_at_ = now + kSlicesKept;
  const Digest digest = digest_of(slice);
  strike_off(digest);
  slices_.emplace(digest, slice);
  if (!request_) return;
  request_->until = now + patience_;
  request_->awaited.erase(digest);
  if (!request_->awaited.empty()) return;
  pace.answered(request_->to, now - request_->since, now);
  request_.reset();
}

std::optional<std::pair<NodeId, pb::Message>> Download::take_whole() {
  const auto whole =
      std::ranges::find_if(offers_, [](const auto& entry) { return entry.second.missing.empty(); });
  if (whole == offers_.end()) return std::nullopt;
  auto entry = offers_.extract(whole);
  std::string& changes = *patch_in(entry.mapped().message)->mutable_changes();
  for (const Digest& digest : entry.mapped().order) changes += slices_.at(digest);
  return std::pair(entry.key(), std::move(entry.mapped().message));
}

std::map<NodeId, Download::Offer>::const_iterator Download::best_offer() const {
  return std::ranges::min_element(offers_, {}, [](const auto& entry) { return entry.second.rank(); });
}

std::optional<DownloadRank> Download::rank() const {
  if (offers_.empty() || request_ || needs_own_) return std::nullopt;
  return best_offer()->second.rank();
}

std::pair<NodeId, pb::Want> Download::ask(const DownloadPace& pace, Instant now) {
  const auto& [from, offer] = *best_offer();
  Request& request = request_.emplace(Request{from, {}, now, now + patience_});
  const int most = offer.rank().can_wait ? pace.slices() : DownloadPace::kMostSlices;
  pb::Want want;
  for (const Digest& digest : offer.missing) {
    if (want.digests_size() == most) break;
    want.add_digests(digest);
    request.awaited.insert(digest);
  }
  return {from, std::move(want)};
}

// A sender that was only slow makes its offer again, and is then given longer.
void Download::tick(Instant now) {
  if (!request_) {
    *this = {};
    return;
  }
  drop_offer(request_->to);
  patience_ = std::min(2 * patience_, kLongestSliceWait);
  forget_at_ = now + kSlicesKept;
}

Instant Download::deadline() const {
  if (request_) return request_->until;
  return offers_.empty() ? forget_at_ : Instant::max();
}

}  // namespace harborline::replica
