#include "link/receipt_book.h"

#include "base/codec.h"
#include "base/replace_file.h"
#include "replica/receipt.h"

namespace harborline::link {
namespace {

// By a command that goes on running. Less forgets less if it is killed, and writes more.
constexpr Duration kSaveInterval = 5s;

using Stored = std::pair<wire::PublicKey, Bytes>;

}  // namespace

ReceiptBook::ReceiptBook(const cluster::Directory& directory)
    : path_(directory.receipts_path()), authority_(directory.operator_key().authority) {
  try {
    const std::string content = InputFile(path_).read_all(cluster::kMaxClusterFileBytes);
    const auto stored = decode<Stored>(Bytes(content.begin(), content.end()));
    if (stored && stored->first == authority_) kept_ = host::unpack_receipts(stored->second);
  } catch (const Error&) {
    kept_ = {};  // There are none yet.
  }
}

host::Receipts ReceiptBook::take(const host::Receipts& given) {
  const std::scoped_lock lock(mutex_);
  host::Receipts to_show;
  for (const auto& [region, receipt] : given) {
    Bytes& kept = kept_[region];
    const replica::ReceiptNews news = replica::news_in(receipt, kept);
    if (news == replica::ReceiptNews::kShowsLoss) to_show[region] = kept;
    if (news != replica::ReceiptNews::kReplaces) continue;
    kept = receipt;
    is_saved_ = false;
  }
  if (read_clocks().mono - saved_at_ >= kSaveInterval) save();
  return to_show;
}

void ReceiptBook::save() try {
  if (std::exchange(is_saved_, true)) return;
  saved_at_ = read_clocks().mono;
  replace_file(path_, encode(Stored{authority_, host::pack(kept_)}), Readers::kAll);
} catch (const Error&) {
  is_saved_ = false;  // A directory that can't be written still serves every command.
}

}  // namespace harborline::link
