#include "link/receipt_book.h"

#include "base/codec.h"
#include "base/replace_file.h"
#include "replica/receipt.h"

namespace harborline::link {
namespace {

using replica::news_in;
using replica::ReceiptNews;

// By a command that goes on running. Less forgets less if it is killed, and writes more.
constexpr Duration kSaveInterval = 5s;
// Longer allows for slower surveys. It must be less than it takes to vouch for a region that has just
// stopped.
constexpr Duration kLookLasts = 2s;

using Stored = std::tuple<wire::PublicKey, Bytes, Bytes>;

}  // namespace

ReceiptBook::ReceiptBook(const cluster::Directory& directory)
    : path_(directory.receipts_path()), authority_(directory.operator_key().authority), kept_(read()) {}

ReceiptBook::Pages ReceiptBook::read() const try {
  const std::string content = InputFile(path_).read_all(cluster::kMaxClusterFileBytes);
  const auto [authority, latest, doubts] =
      decode<Stored>(Bytes(content.begin(), content.end())).value_or(Stored{});
  return authority == authority_ ? Pages{host::unpack_receipts(latest), host::unpack_receipts(doubts)}
                                 : Pages{};
} catch (const Error&) {
  return {};  // There are none yet.
}

host::Receipts ReceiptBook::take(const host::Receipts& given) {
  const std::scoped_lock lock(mutex_);
  const Instant now = read_clocks().mono;
  host::Receipts to_show;
  for (const auto& [region, receipt] : given) {
    if (receipt.empty()) continue;
    Bytes& kept = kept_.latest[region];
    const ReceiptNews news = news_in(receipt, kept);
    looks_[region] = {now, news == ReceiptNews::kShowsLoss || replica::owns_to_loss(receipt)};
    if (news == ReceiptNews::kShowsLoss) to_show[region] = kept;
    if (news != ReceiptNews::kReplaces) continue;
    if (Bytes doubt = replica::as_if_flagged(kept);
        !kept.empty() && news_in(receipt, doubt) == ReceiptNews::kShowsLoss)
      kept_.doubts[region] = std::move(doubt);
    kept = receipt;
    unsaved_.insert(region);
  }
  if (!kept_.doubts.empty() && is_all_sound()) {
    for (const auto& doubt : std::exchange(kept_.doubts, {})) unsaved_.insert(doubt.first);
  }
  for (const auto& [region, doubt] : kept_.doubts) {
    if (given.contains(region) && news_in(given.at(region), doubt) == ReceiptNews::kShowsLoss &&
        std::ranges::any_of(looks_, [](const auto& look) { return look.second.has_loss; }))
      to_show.try_emplace(region, doubt);
  }
  if (now - saved_at_ >= kSaveInterval) save();
  return to_show;
}

bool ReceiptBook::is_all_sound() const {
  return std::ranges::all_of(kept_.latest, [this, now = read_clocks().mono](const auto& entry) {
    const auto look = looks_.find(entry.first);
    return look != looks_.end() && !look->second.has_loss && now - look->second.at < kLookLasts;
  });
}

// Another command may have saved later ones meanwhile, or ones from after a loss that only these can show.
void ReceiptBook::save() try {
  if (unsaved_.empty()) return;
  saved_at_ = read_clocks().mono;
  Bytes content;
  const auto merged = [&] {
    Pages saved = read();
    for (auto& [region, receipt] : saved.latest) {
      if (receipt == in_file_[region]) continue;  // `take` has weighed that one already.
      Bytes& own = kept_.latest[region];
      if (!unsaved_.contains(region) || (news_in(own, receipt) != ReceiptNews::kReplaces &&
                                         news_in(receipt, own) != ReceiptNews::kShowsLoss))
        own = std::move(receipt);
    }
    if (!is_all_sound()) kept_.doubts.merge(saved.doubts);
    content = encode(Stored{authority_, host::pack(kept_.latest), host::pack(kept_.doubts)});
    return ByteView(content);
  };
  update_file(path_, merged, Readers::kAll);
  in_file_ = kept_.latest;
  unsaved_.clear();
} catch (const Error&) {
  return;  // A directory that can't be written still serves every command.
}

}  // namespace harborline::link
