#include "cluster/change.h"

#include <zstd.h>

#include <bit>

namespace harborline::cluster {

std::shared_ptr<const Change> change_between(const ClusterFile& earlier, const ClusterFile& later) {
  const Bytes& from = *earlier.bytes;
  const Bytes& to = *later.bytes;
  Bytes change(to.size() / 4);
  if (to.size() > from.size() + change.size()) return nullptr;
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> coder(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(coder.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(coder.get(), ZSTD_c_windowLog,
                         static_cast<int>(std::bit_width(from.size() + to.size())));
  ZSTD_CCtx_setParameter(coder.get(), ZSTD_c_enableLongDistanceMatching, 1);
  ZSTD_CCtx_setParameter(coder.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_refPrefix(coder.get(), from.data(), from.size());
  const std::size_t size = ZSTD_compress2(coder.get(), change.data(), change.size(), to.data(), to.size());
  if (ZSTD_isError(size) != 0) return nullptr;
  return std::make_shared<const Change>(Change{earlier.edition, {change.data(), change.data() + size}});
}

std::optional<Bytes> apply_change(ByteView earlier, ByteView change) {
  const auto size = ZSTD_getFrameContentSize(change.data(), change.size());
  if (size > kMaxJoinedFileBytes) return std::nullopt;
  Bytes later(size);
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decoder(ZSTD_createDCtx(), ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(decoder.get(), earlier.data(), earlier.size());
  if (ZSTD_decompressDCtx(decoder.get(), later.data(), later.size(), change.data(), change.size()) != size)
    return std::nullopt;
  return later;
}

}  // namespace harborline::cluster
