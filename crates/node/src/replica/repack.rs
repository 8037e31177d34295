//! Keys that come in order leave a B-tree's nodes half empty. One that is built at a go has them full.

pub fn repack<T: Default + IntoIterator + FromIterator<T::Item>>(tree: &mut T) {
    *tree = std::mem::take(tree).into_iter().collect();
}
